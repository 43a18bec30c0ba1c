# A lower watermark was taken for a wrong clock

- **Found by** the model-run tests of the connectors and of the core (`larger-disorder-is-wrong-clock`, `delayed_duplicates_end_hold`).
- **Symptom.** A bridge that restarted with a larger `--max-disorder`, or a gateway whose first attempts arrived 2.2 s late, became `wrong_clock`.
- **Cause.** Any series of timestamps that advanced in real time below the watermark counted as a clock step.
- **Fix.** It must be over 2 s below, and repeats of the source's last 128 watermarks do not count.
- **Test.** `SourceTableTest.LargerDisorderIsNoClockStep` and `EvenlyDelayedDuplicatesAreNoClockStep`.
- **Cost.** Up to 1 KiB for each holder on the coordinator. The rule hid real steps; see [aligned_clock_step_keeps_hold](aligned_clock_step_keeps_hold.md).
- **Limit.** Copies that are evenly delayed by over 2 s and over 128 requests still end the hold.
- **Expected failure.** `SourceTableTest.DuplicatesOfForgottenWatermarksAreNoClockStep`.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
