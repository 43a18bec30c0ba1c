# mqtt-json-nested-metadata-wins

- **Found by** the model-run test of the connectors.
- **Symptom:** a nested `previous` sample gave its bad quality or its time to the value.
- **Cause:** every object beside a value was flattened into it.
- **Fix:** the value's own time, quality or sequence wins. Objects such as `previous` and `limits` supply none.
- **Test:** `MqttJsonTest.NestedObjectsDoNotReplaceTheTimeOrQualityOfAValue`.
- **Cost:** a payload with `timestamp` and `meta.sourceTimestamp` needs `--time-field` to use the latter.
- **Failed:** treating each nested object with a `value` as another sample. An existing test expects the quality of
  `"info": {"value": 3, "quality": "Bad"}` to apply.
