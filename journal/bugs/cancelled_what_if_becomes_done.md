# A reported cancellation became done

Scripts: `cancelled_what_if_becomes_done`.

**Found by.** The model-run test of earlier leads, which cut off the scheduler.

**Cause.** The isolated scheduler finished its local runs and stored them on its own disk. Done outranked cancelled, so
repair spread that record.

**Fix.** `RecordFinalizer` runs Paxos for each final record, with the epoch as the ballot. Fencing alone would not do: a
scheduler could report a record that only a minority has, and its successor miss it. Such a record is therefore written
to a majority first. Promises are not on disk, which may be lost anyway; a restarted node accepts final records once it
has read its peers' promises.

**Tests.** `ScenarioFaultTest.IsolatedSchedulerDoesNotReplaceACancellation` and `ReportedFinalRecordsNeverChange`.

**Cost.** In each epoch the scheduler reads the whole index of each control node. Final records wait for that, up to 2 s
if a node is silent. Records have the new field `scheduler_epoch`, whose default keeps the order of earlier ones. Speed:
not measured.
