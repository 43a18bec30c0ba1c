# A crash lost an acknowledged future watermark

- **Found by** a review of [failover_forgets_watermark](failover_forgets_watermark.md).
- **Symptom.** After a crash just after the 200, a hold expired although its watermark was 47 s ahead.
- **Cause.** The coordinator wrote future watermarks up to 500 ms after their response.
- **Fix.** A watermark that is over 1 s beyond both wall-clock and the one that its node last stored goes to the register,
  like a registration, after its readings are decided and before the response.
- **Test.** `HoldFaultTest.AFutureWatermarkIsDurableWhenItIsAcknowledged`.
- **Cost.** Such a request waits for one or two writes of the register, which concurrent ones share; not measured.
- **Limit.** A crash can lose a smaller advance. The source still gets a whole `max_hold` after the failover.
