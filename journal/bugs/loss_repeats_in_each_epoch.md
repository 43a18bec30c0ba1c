# Each epoch logged an old loss of a hold again

- **Found by** an independent model-run test, with two scripts. Release 436a7b59 has it too.
- **Symptom.** A source lost its hold and continued without one. After any new epoch, its sensors got a second `null` after their newest values, and `observed_share` was 0.2 for 1.
- **Cause.** A coordinator repeats each loss whose watermark is not committed. That of a wrong clock could stay in the future for good, and the new primaries did not look for the first marks.
- **Fix.** The register keeps each expiry with a watermark of at most its time. In an epoch's first wave, a primary skips a sensor that has a mark of that source after the watermark.
- **Tests.** `CloseOutageTest.ANewEpochRepeatsNoUncommittedOutage` and `ANewEpochRepeatsNoOutageOfAWrongClock`.
- **Cost.** That wave reads the uncommitted readings of the LPs concerned; not measured. An expiry that an earlier release has not logged when it stops for the upgrade gets no marks.
