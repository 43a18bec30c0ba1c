# Fault sensors counted while they did not report

Scripts: `silent_fault_sensor_erases_failures`, `sensor_outage_counts_as_repair` and
`failure_estimate_frozen_at_last_fault`.

- **Found by** the model-run test of the plant model.
- **Symptom.** An unconnected sensor raised `mtbf` from 50 min to 80 h, and a day of bad quality became one repair. 29
  days without a fault changed nothing.
- **Cause.** The state did not say whether a sensor had a good value, so exposure counted whenever one was declared. The
  sums advanced only at a fault or a survey.
- **Fix.** `FaultSignalRecord` keeps each sensor's quality. Exposure and faults count only while it is good; otherwise
  the counter's gaps stand in. With bad quality, a silent station shows `down`.
  Bad quality or a planned stop ends the measurement of a
  repair. An estimate adds the work since the last update, and 5 expected failures suffice for it.
- **Test.** `EstimatesTest`: `FaultSensorWithoutAGoodReadingIsNoEvidence`, `SensorOutageAndPlannedStopAreNoRepair` and
  `TimeSinceTheLastFaultCountsWhileTheSensorExists`.
- **Cost.** A sensor's first reading and each change of its quality now change the state, by 160 bytes for each object.
  A repeated value costs a search of the records; the time was not measured. After an upgrade, a sensor counts from its
  next reading on.
