# A robot stopped a bypassed station

- **Found by:** an independent model-run test of the plant, with `robot_stops_bypassed_station.py`.
- **Symptom:** No part passed a station out of service whose robot reported `running` = 0.
- **Cause:** `update_conditions` counted the stopped robots of a removed station.
- **Fix:** They count only while it is in service.
- **Test:** `ARobotStopsItsStationOnlyInService` in src/model/revision/equivalence_test.cc, which failed
  before the fix.
- **Cost:** Model version 4.
