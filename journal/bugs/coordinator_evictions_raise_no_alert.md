# Evictions of the coordinator raised no alert

- **Found by:** the model-run test of the model.
- **Symptom:** Five evictions increased the series by 1 in total.
- **Cause:** Only the coordinator exported the counter, so each new one's series began at 1.
- **Fix:** Every node exports its own count, from 0.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_eviction_of_the_coordinator_increases_a_series`. It fails
  on 37eeff9.
- **Cost:** One series for each node.
