# Late forecast reads always timed out

- **Found by** the model-run test of the operator's tools.
- **Symptom:** on one node with 256 MiB and a horizon of 24 h, reads at 23 h got 503 after 10 s.
- **Cause:** memory alone sets the distance between checkpoints, while a read had a fixed timeout.
- **Fix:** a read also gets twice the time that the forecast took, since it repeats a part of that run. The scheduler answers
  `is_pending` after 2.5 s and the caller repeats the query, so a silent scheduler is still detected in 10 s.
- **Test:** `ForecastTest.AnswersReadThatSimulatesLongerThanOneCall` in `src/simulator`.
- **Cost:** two fields on the wire. Such a read is no faster, and holds one of the two read slots for longer.
- **Failed attempt:** without `pending_count`, a read that timed out was retried without end. The test showed that.
