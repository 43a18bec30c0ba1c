# A robot's alarm applied to its removed station

- **Found by:** the model-run test of the flow rules. 37eeff9 did not have the bug.
- **How it showed:** A `rework` alarm marked all 59 bodies that bypassed the station.
- **Cause:** `update_conditions` ignored the stops of a removed station's robots, but not their alarms.
- **Fix:** It ignores both until the station returns.
- **Test:** `InterruptionTest.RobotAlarmHasNoEffectWhileItsStationIsRemoved`. It failed before the fix.
- **Cost:** No change of state. Speed not measured.
