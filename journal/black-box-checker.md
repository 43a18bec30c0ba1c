# The black-box checker

## Problem

The simulator runs the protocol on a simulated network and disk. It cannot show that
RocksDB really syncs, that the HTTP layer reports what the protocol decided, or what
the real clients do when a node is slow. Something had to test P1-P5 on processes,
from outside, and without trusting the product's own `verify` alone.

## Design

Clients record every request and response with start and end times; a separate pass
checks the record. No general linearizability search is needed: the commit point is
one monotonic value and each reading has a unique identity, so every check is a scan.

Faults are real ones. Each node gets an ext4 loop device and a group ID in a private
namespace. A power cut is the ext4 shutdown ioctl without a log flush, because
`SIGKILL` keeps the page cache and so tests no `fsync`. nftables matches connections
by group ID, which gives one-way partitions on loopback. A TUN device gives delay.

## Can it fail?

- Each check has a doctored record that it must reject.
- With `fsync` disabled by libeatmydata, one power cut gave 1,220 lost or altered
  acknowledgements, 24 changed answers and 4 commit reads that went backward. That
  run is now a test.
- One check could not fail at first. "Lag under 2 s while healthy" used the status
  field `healthy`, and the coordinator clears that field when the lag passes 2 s. The
  check now derives health from the injected faults, the epoch and the sources.

## What it found

No run has shown a wrong, lost or changed committed answer. What it found was
readings refused, and time lost, through the cluster's own fault.

| Finding | Evidence | Cause |
|---|---|---|
| Full disks made retrying sources late | 738,000 readings refused when the test machine's disk really filled; 1.25 of 2.5 million in the reproduction | Writes got 503 while commit rounds still ran, so `max_hold` expired. Afterwards: 0.05% refused, the normal rate. |
| Overload did the same | 27% refused at 330,000 readings/s, 0.07% at 300,000 | The same path, at the memory limit. I blamed client retries; backing off changed nothing. |
| A slow node kept its LPs | Lag of 1-3 s for all 60 s of the fault | Slowness was judged against the watermarks, which the slow node itself held back. Afterwards: under 2 s after 2.5 s. |
| All five healthy nodes were evicted when three control nodes resumed | 37 s of catch-up on three nodes | A review with many absent nodes did not wait for them. |
| Healthy nodes were relieved one after another | 75 epochs in 21 trials and a 9.5 s stall, at load average 55-77 on 32 cores | Each failover made the next node look slow. |
| That cascade after a 10-minute stall | Catch-up at 2.4x, 939 MiB, 92,891 readings of a holding source refused, at load average 73 | The same, plus holds that expired during memory throttling. With the relief fix alone: 7.0x, 726 MiB, none refused, at load average 60. |
| A slow LP was chased from node to node | Lag of 5 s and no what-if finished, at load average 60; 0.6 s on an idle machine | Relief moved the LP, which made the next node slow. |
| The cluster clock went backward after three control nodes were paused | 6% of the feed refused in 2 of 3 runs on an idle machine; in 3 of 12 short runs, readings 6 s old got `too_far_ahead` | Clock samples that had waited in sockets during the pause, "confirmed" by watermarks that were equally old. Earlier runs, all on a busy machine, had not shown it. With such samples ignored: 0 of 36 short runs. |

The first full-disk benchmark missed the first finding: it freed the disks after the
first 503, about 2 s in. A fault must outlast every timeout that it could trip. The
fault `all-disks-full` now lasts longer than `max_hold`.

The three idle runs that exposed the clock fault caught up at 16.2x to 18.0x. Two of
them had refused part of the backlog, so the docs give the one later run instead.

## Mistakes in the harness

- The holding writers had a fixed timeout of 300 ms. Next to a slow node, responses
  took 200-300 ms, and the writers' retries held the commit point back. The timeout
  now follows the last latency. The lag stayed at 1-3 s after that, which is how I
  knew that the slow-node finding was the cluster's.
- A planner's connection idled past the server's 2 minutes, and 14 of 61 what-ifs
  were counted as failed. The client now reconnects.
- Exporting all readings does not scale: 30,000/s is about 180 MB of JSON a minute.
  On a large plant the checker writes to and exports 2,000 sampled objects, and takes
  the count of all readings from `verify`. A 30 s record is then about 3 MB.
- Timings on a shared machine are useless for recovery targets. The worst failover
  stall was 1.27 s at load average 20-47 and 2.63 s at 55-77.

## Grants, revisions and spans

The checker knew one plant, made no backup and waited out every catch-up before its next fault. Its `--activities`
close those gaps. With `gateways`, a temporary counter showed that grants made 43% of the commits, with about one revocation for each.

| Finding | Found by | Cause |
|---|---|---|
| A restored backup gave 25 wrong committed answers, without an error | `plant-edits` with `backup`, in the first run with faults | A node that had missed a switch served the genesis, so the backup stored segments under the indexes of another layout. A switch used to require a restart, and the route only tested for that. |
| One ID was two parts, or missing from the directory, in about 40 of 5,600 seeds | The property test of revisions, with orders, ten edits for each seed, and edits that remove all readers | A source's prepared part is not in the directory. A new reader made its ID one that readers may adopt. The test's own 150 seeds had passed. |
| `declare-lost` timed out after 2 minutes, with the cluster stopped | Repeated cold starts with one fixed pair of cut links | The node that took the command had no link to the coordinator, which was blocked and had no reason to resign. The declaration is now relayed. |
| A node stayed drained after an acknowledged `undrain` | Two long runs that never counted as repaired; only the second recorded the status | The node still retried the request of a killed `drain` command, and that retry came last. It now takes one such command for a node at a time. |

Grants and spans lost and changed nothing. Nor did any answer of releases 0.1.0 and af517d9 change through upgrades, a downtime,
edits, two empty disks and a restore.

With a reader on 30% of the stations, the checker's random body IDs jump across the plant hundreds of times a second. Each jump is a chain of
zero-delay messages, so a busy machine caught up at barely real time, before these changes too.
