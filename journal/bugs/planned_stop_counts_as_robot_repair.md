# A robot's fault during its station's planned stop counted as repair time

- **Found by** the model-run test of known leftovers: `mttr` 15m36s for 5m, and a forecast of 1,121 jobs for 1,320.
- **Cause.** An object knew only its own `stop_for`.
- **Fix.** A station or robot sends the end of its stop to the station and the other robots that have a fault sensor. Their observations treat it as their own.
- **Test.** `ConfoundersTest.PlannedStopOfAStationOrItsRobotIsNoRepairOfTheOther`, in both directions. It failed before.
- **Cost.** A message for each of them and each stop; record kind 81 in model version 4. Speed was not measured.
- **Left.** A robot that an edit adds or moves during a stop does not learn of it.
- **Fixed since.** An edit repeats the message; see [outside_causes_distort_estimates](outside_causes_distort_estimates.md).
