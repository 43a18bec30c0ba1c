# An idle station with a fault sensor showed `down`

Script: `upgrade_forgets_fault_signals`. Found by the model-run test of the plant model's fixes. 37eeff9 did not have the bug.

- **Symptom.** After an upgrade, a silent station whose fault bit was 0 changed from `starved` to `down`. So did one whose bit reports changes and had had none since the start.
- **Cause.** The status required a `FaultSignalRecord`, which only a reading under model version 4 writes.
- **Fix.** For the status, a sensor rules out a failure unless its last reading had bad quality. Estimates still require a good reading.
- **Tests.** `StatusTest.FaultSensorWithBadQualityDoesNotRuleOutAFailure`, and `FaultSensorsDecideWhichSilentStationIsDown` without initial readings, as in 37eeff9.
- **Cost.** A declared sensor that is not connected cannot be told from one without a fault, so its station's stops show as `starved`, as documented.
