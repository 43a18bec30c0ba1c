# Verdicts after an outage raised the estimated scrap rate

- **Symptom.** After an outage of 48 h in a plant that is 10% slower than its model, a `scrap_rate` of 0.100 was estimated as 0.108.
- **Cause.** The model was ahead, and inspected nothing until the counter had caught up. The failures of that pause waited, and
  went to the next 16 parts. Their passes were in no sample.
- **Fix.** Each inspection with a guessed verdict excludes a later one from the rates, up to 256. That does not depend on the outcomes, so it adds no bias.
- **Rejected.** Discarding the waiting verdicts. They are real, and those between two samples of a polled counter wait in the same way.
- **Test.** `EstimatesTest.OutageOfASlowPlantKeepsTheScrapRate`.
