# `slow` and `rework` on a station's robot had no effect

- **Found by:** the model-run test of the plant model.
- **How it showed:** An alarm of 8 hours left the yield and the output unchanged.
- **Cause:** A device sent only its stops to the station.
- **Fix:** It also sends `kDeviceAlarm`, which the station keeps for each device. Edits and the upgrade resend
  it.
- **Test:** `InterruptionTest.RobotAlarmAppliesToItsStationUntilItEnds`. It failed before the fix.
- **Cost:** A new message and record kind in model version 4. Speed not measured.
