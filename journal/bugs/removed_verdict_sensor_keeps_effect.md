# A removed verdict sensor kept its effect

- **Found by:** an independent model-run test of the plant, with `removed_verdict_sensor_keeps_effect.py`.
- **Symptom:** After a live removal, an inspection with `scrap_rate` 0.5 scrapped 0 of 100.
- **Cause:** Edits and live changes erased different sets of records.
- **Fix:** Both use `clear_removed_sensors`, which covers verdicts, levels, occupancies and former counts. A
  pending debounce timer of a removed sensor does nothing. The migration to model version 4 cleans stored
  states.
- **Test:** `AnInspectionSamplesVerdictsWithoutItsSensor` in src/model/revision/equivalence_test.cc, which
  failed before the fix.
- **Cost:** Model version 4.
