# Tests that failed now and then

Found by the model-run review of the test suite, and by repeated runs on a saturated machine.

| Test | Cause | Fix |
|---|---|---|
| Those that wait for a forecast | Builds and unit tests at niceness 10 outranked its `SCHED_IDLE` threads. | The Makefile runs them under `SCHED_IDLE` too. |
| Those that restart a node or a broker | Another worker could bind the free port. | As root, each worker has its own network namespace. |
| `test_node_keeps_its_history_whichever_file_is_damaged` | The cluster stopped at a segment boundary. If only node 0 had sealed that segment, the test destroyed all three copies. | A watermark stops it within a segment. On 37eeff9, 12 of 36 runs failed before, and 0 of 36 after. |
| `test_new_scheduler_continues_after_the_saved_replications` | In 3 of 42 runs, all replications finished before the kill. | Such an attempt injects no fault, and is set up again. |

## Found by injected stalls

A preloaded library delayed thread starts and calls for clocks, locks, sockets and syncs: up to 150 of them by up to 20 ms, and two by up to 3 s.
Each test of the layers with threads ran in its own process, 40 times if it has sockets. In each case below the test was wrong, and no assertion changed.

| Test | Cause | Fix | Failures before; after |
|---|---|---|---|
| `HttpServerTest.AbortedStreamWithoutChunksResetsItsConnection` | The expected reset could arrive before the client's `shutdown`, which then threw. It needs no long stall. | The read reports the reset in either order. | 4 of 40; 0 of 300 |
| `TcpNetworkTest.PrefersANewDiskToTheMemberThatItWillReplace` | The preference ends 2 s after the successor's last frame, and the test could stall for that long. | The test controls that clock. | 4 of 40; 0 of 300 |

**Left as they are**, since they need a load far above that of CI:

- `HttpServerTest.ClientThatSendsOversizedBodyReceivesTheRefusal` fails if a stall exceeds the server's linger timeout of 5 s.
- `test_third_planner_does_not_wait_for_the_memory_of_time_warp` failed once at a load of 60 on 32 cores. A node's idle-priority threads got no CPU time for 5 s,
  so the scheduler rightly restarted both long runs, which freed their memory. CI runs this test on an otherwise idle machine.
