# A renamed sensor kept the unit of its former name

- **Found by** a model-run test of [the fix for wills](will_misses_renamed_sensor.md), which had caused it.
- **Symptom.** After `1 kA` and a rename, the bridge refused `1000 A` under the new name until its restart. 37eeff9 accepted it.
- **Cause.** The first unit was stored by the sensor's index, which a rename no longer changes.
- **Fix.** It is stored by the sensor's name at the reading's time.
- **Test.** `RenamedSensorTest.UnitMayChangeOnlyWithTheName`.
- **Cost.** A copy of the name for each value with a unit, not measured.
