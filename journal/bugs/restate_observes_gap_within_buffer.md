# `restate` counted a gap within a forwarded buffer as observed

- **Found by** an independent model-run test.
- **Symptom.** A buffer of polls every 0.1 s lacked 4 of 6 s, and the result had an `observed_share` of 1 and no warning.
- **Cause.** The buffer's longest interval was its tolerance, so a gap within it excused itself.
- **Fix.** If the buffer shows regular polls, each silence of over two intervals and 2 s is unobserved. Otherwise it equals a time without changes, and one that is twice as long as all others gets a warning.
- **Undone.** Evenly spaced analog values counted as polls without a repeat. An independent test got 21 jobs for 6 from a welding current that rests between cycles.
- **Tests.** `OutageCoverageTest.GapAmongPollsIsMarked`, `SilenceAmongEventsIsDoubtful` and `PausesBetweenAnalogChangesAreNoGaps`.
- **Cost.** `restate` keeps the last late reading of each sensor.
