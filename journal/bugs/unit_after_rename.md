# After a rename, the dashboard showed a reading without its unit or with another's

- **Found by** the model-run test of the dashboard's fix for edited units.
- **Symptom:** "190" after a rename of the sensor or its object, and "190 bar" for 190 °C after two sensors had swapped names.
- **Cause:** the page looked up the current names in the revision of the reading.
- **Fix:** `GET /v1/objects/NAME/sensors` takes `unit_revision`, and finds each unit by the sensor's index, which no edit changes.
- **Test:** `test_reading_keeps_its_unit_after_renames`.
- **Cost:** one query parameter.
