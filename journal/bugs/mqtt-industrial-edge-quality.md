# The `qc` of Siemens Industrial Edge in MQTT JSON

- **Found by** the model-run test of the connectors.
- **Symptom:** a value with `"qc": 0` was stored as good.
- **Cause:** `qc` had no role, since it may also be the result of an inspection.
- **Fix:** beside `id` and `val`, 0 and 1 are bad and 2 and 3 good, as in the Common Databus Payload Format.
- **Test:** `MqttJsonTest.ReadsTheQualityCodesOfIndustrialEdge`.
- **Cost:** another meaning of `qc` in a payload of that shape needs `--ignore-field qc`.
