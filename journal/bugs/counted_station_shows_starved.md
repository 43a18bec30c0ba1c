# A station at full output showed as starved

- **Found by** the model-run test of the model.
- **Symptom:** 479 counted jobs of 60 s in 8 h had a `working_share` of 0.08.
- **Cause:** the model supplied each part just before its count, and the time until then stayed `starved`.
- **Fix:** activity times only rise, so the station counts as working after such a count, until one cycle after the part's arrival.
  Less than a quarter of a cycle is taken for the variation of the cycle time.
- **Test:** `StatusTest.CountedJobsAreWorkAlthoughTheModelSuppliesTheirPartsLate`.
- **Cost:** the status lags by up to a cycle, and may be `working` without a part.
- **Rejected without building:** adopting a part, which would invent one where only the phase is wrong.
