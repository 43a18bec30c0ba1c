# A hold that was lost during a plant edit was not logged

- **Found by** the model-run test of the core.
- **Symptom.** 32 to 35 of 40 gates with a future reading got their `null`.
- **Cause.** Primaries dropped the records beyond the admission limit, and the coordinator marked the loss as logged.
- **First fix.** Only a wave that started after the limit was removed counted as logging a loss. Commit still passed the source's watermark,
  so the next coordinator took the loss for logged if this one failed meanwhile. One of 20 timings showed that.
- **Fix.** The limit does not apply to these records, and the first fix is removed. A record is 1 ns after its gate's last reading or the closed time.
  The revision ends at the next whole millisecond after both, so the record always belongs to it.
- **Rejected on paper.** Delaying an edit until all losses are logged, which a second silent source would prolong by `max_hold`.
  Announcing all losses in each epoch, which would give more `null`s to a lost source that still sends.
- **Tests.** `HoldFaultTest.AHoldThatIsLostDuringAnEditIsLogged` and `AHoldThatIsLostDuringAnEditIsLoggedAfterAFailover`.
- **Cost.** None known.
