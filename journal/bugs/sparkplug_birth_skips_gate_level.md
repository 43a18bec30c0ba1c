# sparkplug_birth_skips_gate_level, sparkplug_missing_device_stays_good

- **Found by** the second model-run test of the connectors.
- **Symptom:** after a rebirth, a gate stayed released although its station stood still, or closed although its device was gone.
- **Cause:** a birth skipped every value of an event sensor, and an NBIRTH did nothing about the sensors that no birth repeats.
- **Fix:** a birth restates bad quality, and the 0 of a completion bit that has sent a 0 as data. For any other bit a 0 would switch
  the model to counting edges, and so lose completions. Sensors that no message names within 2 s of an NBIRTH get bad quality.
- **Limit:** after a death, the gate of a reader, or of a bit that sends only completions, stays released until its next event.
- **Tests:** `SparkplugDecoderTest.BirthRestatesWhatIsNoEvent` and `SensorThatANewSessionOmitsHasBadQuality`.
- **Cost:** a device whose DBIRTH takes over 2 s has bad quality until then.
