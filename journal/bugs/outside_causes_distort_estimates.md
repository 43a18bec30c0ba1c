# Silent gates and added robots distorted estimates

Found by the model-run review of the cases that fixes leave. Each test failed before its fix. Speed was not measured.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| `rework_rate` was wrong, because another object's gate counted while it was silent | Every eighth inspection asks up to eight gates in each direction whether one is closed. Record kind 85. | `SilentGateOfAnotherObjectGivesNoWrongReworkRate` |
| A robot's `mttr` included a `stop_for` that began before an edit added it | An edit repeats the messages of each current stop | `RobotThatIsAddedDuringAStopCountsNoRepair` |
