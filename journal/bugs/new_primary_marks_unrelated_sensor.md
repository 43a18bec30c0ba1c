# A new primary marked a sensor whose source had not ended

- **Found by** the checker's `P2 outage marks`, in one of its first two runs. No release had the bug.
- **Symptom.** Just after two nodes had restarted, a `fault` sensor that only an anonymous writer had used got an outage mark. It was unobserved until its next value.
- **Cause.** A sensor without a binding counted as one that an earlier release had left unbound, which any outage then marked.
  But a returning node can be a primary before it [receives the bindings that it has missed](crash_loses_gate_binding.md).
- **Fix.** That rule applies only to a reading that an earlier release can have stored: one through `max_ahead` after the switch to model version 6.
- **Tests.** `HoldTest.ASensorWhoseBindingHasNotArrivedGetsNoOutage` and `HoldTest.ASensorThatAnEarlierReleaseHasNotBoundGetsEachExpiry`.
  The checker had accepted any mark in a run with a `DELETE`. It now requires a source of that sensor whose hold ended at that time: `test_accepts_outage_mark_only_at_the_end_of_its_hold`.
- **Cost.** None.
- **Limit.** If a hold ends in that same interval, such a primary marks by the bindings that it has.
- **Fixed since.** It gets them [with the tail](empty_primary_omits_outage_marks.md).
