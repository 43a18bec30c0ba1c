# storm_in_bulk_step_stops_commit

**Found by** the model-run test of earlier leads.

**Symptom.** After an outage, a backlog that contradicts the model stopped commit for minutes.

**Cause.** A bulk step is sized by the speed of the previous one, up to 1,024 segments, and only its end can be committed.
It stayed that long when a rollback storm lowered the speed.

**Fix.** A step that has run for 1.5 times the longest planned duration is divided two segments after GVT, and so is its
rest. A wave announces the time. Execution and the closed time do not change: the recorder only ends its spans there.
The fix of [slow_node_lag_grows](slow_node_lag_grows.md) also applies to the storm.

**Tests.** `AStepThatBecomesSlowIsCommittedInParts`, `ASlowStepIsCommittedInPartsThatSurviveAPowerCut`.

**Cost.** One field on the wire, and a checkpoint of each LP for each part. Speed was not measured.
