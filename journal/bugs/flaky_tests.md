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

Under ThreadSanitizer, `HostResolverTest.ErrorNamesHostAndCause` got a false report in 24 of 400 runs with delays of up to 0.2 s. Two threads shared an `absl::Status`, and the lookup thread released it last.
Abseil orders that release by an atomic decrement in `Status::UnrefNonInlined`, which is in Debian's uninstrumented library. Any error that crosses threads can show this,
so `tools/tsan-suppressions.txt` now has that release, as it has RocksDB's. Afterwards 0 of 400 runs failed.

The end-to-end suite ran twice with a library that stalls one thread and one sync of each process for up to 0.4 s, about every 3 s. That causes a failover each second.

| Test | Cause | Fix | Failures before; after |
|---|---|---|---|
| `test_max_disorder_derives_the_watermark` | The cluster's time limits a derived watermark, and on a follower it trails wall-clock by a message's delay. The test sent its reading about 1 ms after the reading's time. | It waits until the cluster's time is 1 s later. | 1 of 7, and 1 of 40 without injected stalls; 0 of 40, and 0 of 20 |
| `test_speculative_reads_are_labeled` | A new scheduler could start its forecast within the 1 s fault of another test's fixture, and rightly predicted a repair. | It waits for a forecast that starts outside the fault. | 2 of 20; 0 of 20 |
| `test_each_value_is_stored_once` | It needs the primaries to remember heartbeats for 12 s, which a failover ends, [as documented](../../docs/telegraf.md). | Its `failure_timeout` is 20 s. | 6 of 10; 0 of 10 |

A further run delayed a share of all socket calls, syncs and thread starts by up to 25 ms, which causes no failovers. Of 1,752 tests, `test_python_writer_does_not_block` failed.
It read the late archive to show that three nearly full disks had blocked a reading. But the two other nodes store that reading, and a read takes the first three replies: it listed such a reading in 217 of 500 requests.
The documentation allows that. The test and that of `feed` now require `"archived": false` for a probe, and the first also that the writer has reported no refusal yet.

**Left as they are**, since they need a load far above that of CI:

- `HttpServerTest.ClientThatSendsOversizedBodyReceivesTheRefusal` fails if a stall exceeds the server's linger timeout of 5 s.
- `test_third_planner_does_not_wait_for_the_memory_of_time_warp` failed at a load of 60 on 32 cores. A node's idle-priority threads got no CPU time for 5 s,
  so the scheduler rightly restarted both long runs, which freed their memory. CI runs this test on an otherwise idle machine.
- Five further tests of what-ifs count the runs of each engine, and failed once each with injected stalls at a load of over 100. Three were repeated at a lower load, and passed 15 of 15 runs with the same stalls.
- `test_segment_without_an_intact_copy_blocks_no_drain` needs 10 s without a failover within a minute. `test_feed_regains_its_hold_behind_a_late_backlog` got too few late readings after seven failovers in 7 s.
- `test_readings_are_stored_exactly_and_exported_in_time_order` counts duplicates, and so fails if a failover interrupts its one request.
