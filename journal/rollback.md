# The unit of rollback

**Problem.** In the live timeline every reading is a straggler: 30,000 a second, or one for each LP
every 13 ms. The plant itself has only about 3,000 events a second. Workloads and method:
[kernel-measurements](kernel-measurements.md).

**Per LP** (computed, not built). An LP of 150 objects that runs 1 s ahead holds about 8 of its own
events past a reading. Undoing them for each reading is 250,000 re-executions a second, 80 for each
committed event, before counting later readings.

**Per object** (chosen). Each object links its execution records, newest first. The cost is one 16-byte
link in each record.

**Stragglers without effect.** The engine rewinds the object's bytes, executes the straggler and, if it
modified and sent nothing, rolls the bytes forward again from the log. The later executions stay valid,
no handler runs and nothing returns to the queue. This works because an undo entry *exchanges* bytes
with the state, so the same entry also redoes.

| Live workload, 900,000 readings | Events undone | Seconds |
|---|---|---|
| Every straggler rolls its object back (`KEEP_LATER=0`) | 455,000 | 0.68 (0.66-0.71) |
| Stragglers without effect do not | 18,000 | 0.62 (0.57-0.66) |

It removes 96% of the rollbacks but only 9% of the time. The expected gain was larger; a re-execution
finds its object in cache, and so costs far less than the first execution. The kernel's whole live work
is 2% of one core.

**When.** A straggler rolls back when it reaches the front of the queue, not when it arrives. A shuffled
backlog is thereby sorted first, and undoes each object once instead of once for each reading.

**How far ahead.** Running 60 s ahead instead of 1 s undid 158,000 events instead of 18,000, and took
2.36 s (2.09-2.43); that includes simulating the extra minute. See [live-timeline](live-timeline.md).
