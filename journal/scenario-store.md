# Where what-if requests and results are stored

**Problem.** A 202 promises a result, from any node, after the loss of any two machines. A result of the reference
plant has 32,000 numbers for each of scenario, baseline and difference. The options were compared on paper only.

| Option | Why not |
|---|---|
| In an LP's replicated log | Every planner's result would pass through the commit path, and history would mix with data that has its own retention. |
| On three nodes chosen by the id | It needs its own repair when placement changes, and a list must ask every node. |
| In the control register | Each round would carry or skip megabytes. |
| On the five control nodes, outside the register | Chosen. |

A write is acknowledged by three nodes. Each control node compares an index digest with one peer every second and copies
what it lacks. Unfinished records need no consensus, because two schedulers compute the same result.

We first assumed the same of final records, and ordered them as failed, cancelled, done. That let a reported
cancellation become done; see [the bug](bugs/cancelled_what_if_becomes_done.md). Each final record is now one instance of
Paxos, whose ballot is the scheduler's epoch. The synchronization below is its first phase, for all scenarios at once.

A majority read is not enough, because two of the three that answer may have come back with empty disks. A new
scheduler therefore waits for every control node, or for its timeout, and so does a read of an unknown id before it
answers 404.

The scheduler is the last active control node other than the coordinator, whose machine has the least idle time. Every
node derives that from the configuration, so there is no election.

**What failed.** A fault test paused the scheduler, let its successor finish the scenario, and resumed it. It then
reported the scenario as running, from memory. A scheduler now synchronizes again after a gap in its ticks or a loss of
contact, and drops the scenarios that a stored record shows as finished.

Results are stored as 32-bit floats in Protobuf, and rendered as JSON or CSV on the node that was asked. The series of
the areas is 97% of the numbers, so it has its own key and is read only on request.
