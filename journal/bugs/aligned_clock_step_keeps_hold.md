# A source kept its hold after its clock had stepped back

- **Found by** the model-run review of the fixes of holds (`aligned_clock_step_keeps_hold`, `small_clock_step_keeps_hold`). No release has the bug.
- **Symptom.** After a step of 8 s with timestamps in whole seconds, the commit lag stayed at 9.5 s. After one of 2.3 s it stayed at 2.9 s.
- **Cause.** Every repeated watermark was taken for a delayed copy, and every timestamp within 2 s of the watermark for a larger disorder.
- **Fix.** The tolerance applies only to current watermarks. Repeats extend a series, which ends the hold once four of its reports
  cannot be copies: they are new, or over 10 s behind the watermark.
- **Tests.** `SourceTableTest.SmallClockStep*` and `RepeatedWatermarks*`. `BacklogAfterDelayedDuplicatesIsNoClockStep` guards the opposite case.
- **Cost.** Evenly delayed requests that are not current and were never repeated end the hold, as in earlier releases.
- **Limit.** Until its first new watermark, a clock with aligned timestamps cannot be told from delayed copies. Commit waits for that, up to 10 s.
- **Expected failure.** `identity/current_clock_step_keeps_hold.py`, for a step that leaves the source current. It fails on 37eeff9 too.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
