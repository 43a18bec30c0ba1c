# Tests that failed now and then

Found by the model-run review of the test suite, and by repeated runs on a saturated machine.

| Test | Cause | Fix |
|---|---|---|
| Those that wait for a forecast | Builds and unit tests at niceness 10 outranked its `SCHED_IDLE` threads. | The Makefile runs them under `SCHED_IDLE` too. |
| Those that restart a node or a broker | Another worker could bind the free port. | As root, each worker has its own network namespace. |
| `test_node_keeps_its_history_whichever_file_is_damaged` | The cluster stopped at a segment boundary. If only node 0 had sealed that segment, the test destroyed all three copies. | A watermark stops it within a segment. On 37eeff9, 12 of 36 runs failed before, and 0 of 36 after. |
| `test_new_scheduler_continues_after_the_saved_replications` | In 3 of 42 runs, all replications finished before the kill. | Such an attempt injects no fault, and is set up again. |
