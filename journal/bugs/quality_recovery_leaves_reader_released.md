# A reader whose quality recovered stayed released

- **Found by** the model-run test of what earlier fixes left.
- **Symptom.** Good, bad and good with one timestamp left the gate at `bad_quality`, and the twin shipped unread bodies.
- **Cause.** The third line was a duplicate, and no event was resent, since it would count twice.
- **Fix.** Line protocol resends a gate's stored event if bad quality of the same timestamp follows it. The model closes the gate for it and counts no part.
  A string has no room for an original time, so a text ID is resent as 0, an empty register.
- **Test.** `test_quality_recovery_closes_a_gate_without_an_event`, for a reader and a completion bit.
- **Cost.** The reader's last reading is 0 until its next body. The rule belongs to model version 4. It also applies to an unchanged
  value after bad quality to which a client gives a sequence of the resends' range.
- **Left.** A value that was never stored, or that is restated after a lost hold, closes no gate. If a failover admits a newer bit before the time of
  a resent 1, that 1 may count. A recovery that further values of its timestamp follow in one request is an ordinary reading.
- **Expected failure.** `GateTest.ResentBitIsNoJobAfterANewerValue` gives the model that order of readings, and counts 2 jobs instead of 1. No failover was run.
- **Failed attempt.** Ignoring in `changes_gate` a resent bit whose original time precedes the gate's `reading_time` still counted 2. The reason was not found.
