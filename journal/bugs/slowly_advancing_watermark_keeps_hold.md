# Slow requests, or new coordinators, excused a source's lag without bound

- **Found by** reviews of [slow_requests_keep_stalled_hold](slow_requests_keep_stalled_hold.md) and
  [lagging_source_survives_epochs](lagging_source_survives_epochs.md).
- **Symptom.** A watermark that advanced by 1 ms in each slow request kept its hold. So did a lagging or silent source
  while the coordinator changed every 6 s.
- **Cause.** Each advance renewed the 5.6 s that slow requests excuse. The lag was only in the coordinator's memory.
- **Fix.** An advance renews only its own length, unless the source has sent old readings: then the cluster does limit its speed.
  The register has each lagging holder's lag and timeouts, in whole seconds. No interruption resets the lag.
- **Test.** `HoldFaultTest.SlowRequestsExcuseAGrowingLagOnlyWithABacklog` and `AHoldExpiresDespiteFrequentChangesOfTheCoordinator`.
- **Cost.** While a holder's lag changes, about two more writes of the register each second; not measured. A new optional field.
- **Rejected.** Charging every slow advance would end the hold of a source with a dense backlog, and refuse that backlog.
