# An edit discarded unrelated live changes

- **Found by:** an independent model-run test of the plant, with `edit_discards_unrelated_live_changes.py`.
- **Symptom:** Adding a color discarded a live `variant_mix`; station to inspection discarded a live
  `cycle_time`.
- **Cause:** `revise_overrides` erased the weights of both attributes for a difference in either, and all
  parameters for any change of type.
- **Fix:** Weights go only if the mix that the file gives this source for that attribute differs. Across a
  change of type, each parameter that both types have stays. The event-rate check uses the same rule.
- **Test:** `AnEditKeepsTheChangesThatItDoesNotName` in src/model/revision/equivalence_test.cc, which failed
  before the fix.
- **Cost:** None known.
