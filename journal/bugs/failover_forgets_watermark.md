# A new coordinator forgot a future watermark

- **Found by** the model-run test of commit.
- **Symptom.** A gateway that polls every 25 s lost its hold after a failover, and its next reading was `too_late`.
- **Cause.** The register had only the lowest watermark, capped by wall-clock.
- **Fix.** The register has each watermark that is over 1 s ahead. A first watermark is written with the registration.
- **Test.** `HoldFaultTest.AFutureWatermarkSurvivesARestartOfAllNodes`.
- **Cost.** Up to two writes of the control state a second while some source is ahead; not measured. A new field, with a default.
  Writing before the response would cost a source that is always ahead one register write for each request.
