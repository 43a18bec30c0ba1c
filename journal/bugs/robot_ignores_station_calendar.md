# A robot ignored the calendar of its station

- **Found by:** the model-run test of the plant model.
- **How it showed:** Its failures cost a night-shift station 0.2% instead of 14%.
- **Cause:** It got the plant's default calendar.
- **Fix:** Without its own `calendar` it has the station's, and follows the station's changes of `calendar`
  and `overtime`.
- **Test:** `InterruptionTest.RobotFollowsTheCalendarOfItsStation`. It failed before the fix.
- **Cost:** The upgrade adds an event for each such robot. Speed not measured.
- **Rejected or left:** Changes from before the upgrade stay with the objects that they named.
