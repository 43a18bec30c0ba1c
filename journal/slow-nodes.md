# Moving LPs off a slow node

[One failure detector](failure-detector.md) has replaced these rules.

## Problem

Two detectors relieved nodes: one blamed the node that had delayed most rounds during a backlog, and the other a node whose
every round trip was slow. Neither could tell a slow node from a busy one. Every catch-up relieved two nodes, and five machines
at 200,000 readings/s relieved three. Each relief gave the work to nodes that had no time for it.

## Options

| Option | Verdict |
|---|---|
| Relieve nobody while flow control limits ingest | A slow node causes that limit too, and would stay for ever. Not built. |
| Relieve nobody if three nodes were slow within 30 s | The earlier guard. The first two were already gone by then. |
| Use the CPU time of the process | What-ifs fill every idle core. Not built. |
| Use the kernel's run-queue delay | Misses a suspension of the whole machine. Not built. |
| Use the protocol thread's CPU time and the delay of its ticks | Chosen |

A starved node is slow while it uses little CPU time; a busy one uses a lot, and would saturate its successor too. Each wave
carries the slow nodes, their CPU share and the highest utilization of the others. LPs move if the sum stays under 0.8 for
500 ms, at most two nodes are half as slow as the threshold, and the commit point is not gaining on the clock. A hot LP so
stays where it is. The thresholds are reasoned, not tuned. Slow and full disks keep their own report, since such a node may
answer no wave.

## What failed

The first version counted every node with slow round trips. A leaf without LPs watches only its parent, so a slow coordinator
made three nodes look slow and was never relieved; one seed in 600 then failed to catch up. A node with one peer now counts only
if no other node is slow.

## CPU time in the simulator

A simulated thread is busy for 10 us after each task and for a configurable time after each event, and its monotonic clock
advances meanwhile, so that time slices end as they do in a process. With a clock that stands still within a slice, 4,096
expensive events would look like a pause. The overload seeds raise the cost of an event until the busiest node needs one to
five cores.

## Result

Single local runs. With ten busy loops on the core of each of five nodes for 20 s, the earlier detectors relieved three nodes,
and this rule none. A node with 10% of a CPU and 50 ms of delay is still relieved: the lag reached 1.1 s
(`bench/failures.py slow-node --objects 3000 --rate 3000`).

## Machines that stall

On one set of 80 machines, two had 146 and 171 ticks in 80 s that came over 15 ms late, for 5 to 6% of the time and up to 133 ms. A typical
one had five. One of the two showed 22% steal time while it was mostly idle. Their round trips were mostly normal, so the rule above ignored them, and they set the lag p99 of the cluster.

`StallMeter` now reports a node as slow if its ticks are late for 4% of the time, averaged over 4 s, while its protocol thread uses
under a tenth of a core. A relief copies history, so this applies only from 32 nodes on. It pays only with [grants](commit-grants.md): a relieved node still delays every wave.

The first version kept the relief of 15 s. The stalls come in bouts, so the node returned between two, and once its recovery
ended two epochs and stalled commit for a second. Keeping a node reported as slow for minutes was no option: three slow nodes stop all
reliefs. A large cluster now relieves for 10 minutes, and a node that has been well for 15 s gives way to one that is slow now.

The limit on the thread's CPU share was a quarter at faa0b79. With the large plant at 1,000,000 readings/s, three coordinators in turn and one other node were then
relieved within 10 minutes, for a stall of about 0.7 s each, and the lag p99 was 1.1 s. We did not trace which rule fired, but suspect this one: a coordinator's thread
uses 18% of a core while packets keep its machine 60% busy, so its stalls follow the role. The two stalling machines above had about 6%. The limit of a tenth has not run with the large plant.
