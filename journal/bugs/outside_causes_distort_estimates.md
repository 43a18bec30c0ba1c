# Silent gates, added robots and changed neighbors distorted estimates

Found by the model-run review of the cases that fixes leave. Each test failed before its fix. Speed was not measured.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| `rework_rate` was wrong, because another object's gate counted while it was silent | Every eighth inspection asks up to eight gates in each direction whether one is closed. Record kind 85. | `SilentGateOfAnotherObjectGivesNoWrongReworkRate` |
| A robot's `mttr` included a `stop_for` that began before an edit added it | An edit repeats the messages of each current stop | `RobotThatIsAddedDuringAStopCountsNoRepair` |
| A line's `mtbf` of 10 h was estimated as 53 min, because a neighbor's `mtbf` and `mttr` were those of the plant file | A changed object or robot sends its downtime share to the counters. When the neighbors' share falls by over a quarter of the line's own, the line discards its stops. Record kind 86. | `FailuresThatAChangeGivesANeighborAreNotThoseOfTheLine` |
