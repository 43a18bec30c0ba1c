# One mechanism for each job

**Problem.** Every fix of the protocol had to be made in several places: three kinds of remote call, five
retry loops with five formulas for the delay, four codecs for raw records, and 40 files of four jobs in `cluster/`.

| Before | Now |
|---|---|
| Typed `Messenger` calls; named calls with string bodies on top of them; adapters that parsed those strings again | Typed calls only. The scenario command became three request types, one for each reply type. |
| Loops in the router, the history client, speculative reads, scenario commands, LP recovery, the operator commands and the HTTP clients | `RetrySchedule` gives every delay and deadline, and `run_with_retries` is the loop where an attempt is one call. |
| `plain_codec.h`, `trailer.h`, and copies in the kernel and the simulator | `base/record_codec.h` |
| Counting and merging in the commit reports, watermarks, holds, what-if results and the fan-out to all nodes | `rpc/reduction.h` |
| Timeouts that depend on each other, in seven files | `cluster/timeouts.h`, with their relations as static assertions |

**What stayed separate.** We planned one class that also owns the tree and the sending. The users differ in
exactly that: a report goes up when all children have answered, a watermark with the next packet, a hold
when the last one is answered, and a what-if uses another tree on another lane. A class with four modes would
have been longer than the four callers. So only the merging and counting are shared, by whole-plant queries too.
The one flat fan-out is the probe of which nodes are reachable, which cannot depend on a tree.

The search for the coordinator keeps its own loop, because it must let only one of all waiting calls through.

## Directories

`plant/model` had 107 files, `api/` 97 and `commit/` 72. They are now grouped by job, and `placement`, `clock`, `sources` and `control` are layers.
Two files are not where their names suggest, since the layers would have a cycle: `coordinator_client` is in `cluster/`, because reads of the commit point
use it, and `planned_move` is in `control/`, because it uses `membership`.

## State machines

The coordinator's and the participant's phases were implied by which pointers and flags were set, so only a scripted
cluster could test an order of events. `CoordinatorMachine` and `ParticipantMachine` now hold the phases, assert their
transitions and decide what happens next. They perform no I/O and have unit tests. `Coordinator` and `Epoch` carry
their decisions out. The coordinator's log line for a new epoch gives the duration of each phase, which is how we
[traced a failover](failover.md#where-the-time-goes).
