# Bad quality in `lastUpdate` was stored as good

- **Found by** a model-run comparison of the connectors with 37eeff9.
- **Symptom.** The MQTT payload `{"value": 12, "time": T, "lastUpdate": {"quality": "Bad"}}` stored 12. 37eeff9 stored bad quality.
- **Cause.** Each object whose name starts with `last` was taken for another sample.
- **Fix.** `lastUpdate` and `lastUpdated` describe the value, like `meta`.
- **Test.** `MqttJsonTest.LastUpdateDescribesTheValue`.
- **Cost.** A payload that uses these names for an earlier sample needs a quality of its own, as the name cannot show that.
