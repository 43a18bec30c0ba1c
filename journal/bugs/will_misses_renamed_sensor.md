# An MQTT will missed a renamed sensor

- **Found by** the model-run tests of the connectors.
- **Symptom.** After a rename, the bad quality of a will or a Sparkplug death was refused under the former name, so the sensor kept its last value.
- **Cause.** The bridge compared the names in `GET /v1/sensors`, so it took a rename for a removal and an addition.
  Its state file also identified sensors only by name.
- **Fix.** The route lists `former_names`. A renamed sensor keeps its index in the bridge, each reading gets the name at its time, and
  the state file has the revision of each name. A Sparkplug death affects a renamed sensor only if that device sent its last value,
  since a new name often comes with a new device ID.
- **The same mistake elsewhere.** A series was bound to the newest name of its sensor. So a line of line protocol from before a rename claimed the new name,
  and the updated gateway got 422. A binding now has the name at the reading's time.
- **Tests.** `RenamedSensorTest`; `test_will_reaches_a_renamed_sensor` and `test_late_line_does_not_claim_the_new_name_of_its_sensor`.
- **Cost.** A new field in the route and one in the state file. One more name table for each revision that the bridge reads, not measured.
- **Left.** If one edit passes a name from one sensor to another, as in an exchange, the will follows the name, as the device's next value would.
  It is refused if that name is gone. If another connector feeds the renamed sensor, the former device's will still gives it bad quality once, as without a rename.
- **Expected failure.** `connectors/will_misses_sensor_with_reused_name.py` and `connectors/former_will_overrides_other_connector.py`.
