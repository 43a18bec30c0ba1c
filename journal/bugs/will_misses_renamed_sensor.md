# An MQTT will misses a renamed sensor (open)

- **Found by** the model-run tests of the connectors.
- **Symptom.** After a rename, the bad quality of a will is refused under the former name, so the sensor keeps its last value.
  That ends with the device's first value under the new name.
- **Cause.** The bridge compares the names in `GET /v1/sensors` (`replace_sensors`), so it takes a rename for a removal and an addition.
  Its state file also identifies sensors by name.
- **Not fixed.** The route would have to report former names over several revisions. The bridge would have to move the sensor's tracker state, Sparkplug state
  and series binding, also after a restart and when two sensors exchange names. This was not built.
- **Test.** The expected failure `connectors/will_misses_renamed_sensor.py`.
