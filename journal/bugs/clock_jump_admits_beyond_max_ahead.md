# A primary's clock jump admits readings beyond `max_ahead`

- **Found by** the model-run test of the core, with random clock faults on real nodes.
- **Symptom.** After a primary's monotonic clock jumped by 10 min, it accepted readings 5 min ahead until the next recent wave.
- **Cause.** Admission asked only whether the clock had ever been synchronized, and so used an unconfirmed lead.
- **Fix.** While its time is unconfirmed, a primary decides only the readings that are within `max_ahead` without that lead. The router repeats the others.
- **Test.** `ClockSourceTest.AJumpOnAPrimaryAdmitsNoReadingBeyondMaxAhead`.
- **Cost.** A few clock reads for each request; not measured.
- **Second fix.** A lead of up to 1.5 s, or one from a fast clock, still counted as confirmed. A primary now accepts only by the time that a quorum
  of clocks has shown, and the router repeats the readings between that limit and the primary's own.
  Test: `AdmissionLimitTest.AShortClockJumpAdmitsNoReadingBeyondMaxAhead`.
- **Third fix.** Both limits rose with each repetition. So a batch with a reading for each millisecond across `max_ahead` always had one between them, and got 503
  after 2.8 s instead of 422. The primary now fixes the upper limit for each request, admits the other readings at once, and lets only those in between wait.
  Test: `AdmissionLimitTest.ADenseBatchAcrossMaxAheadIsDecided`.
