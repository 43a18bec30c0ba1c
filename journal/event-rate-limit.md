# Refusing an event rate that the twin cannot sustain

## Problem

One accepted live change, `mtbf` and `mttr` of 1 ms on 239 stations, stalled the twin. An undo is a reading
at a later time, so it applies only after the backlog that keeps growing.

Five local nodes, 600 objects, 5 s after the change, single runs:

| `mtbf`, `mttr` | Bound, events/s | Lag | Peak memory of a node, from 32 MiB |
|---|---|---|---|
| 10 ms | 48,000 | 1.1 s | 70 MiB |
| 4 ms | 120,000 | 1.0 s | 107 MiB |
| 1 ms | 478,000 | 1.5 s | 364 MiB |

I expected the engine to be the limit. Memory is: the states and events of 30 s stay in three tails. At
20,000 events/s for each node, they fill the default budget.

| Option | Flaw |
|---|---|
| A higher minimum for each duration | One fast conveyor is harmless, and 20,000 stations at 100 ms are not |
| A trial run of the change | Takes seconds on a large plant, and sees nothing outside the shifts |
| A bound from the plant file and the change | Misses steps: `*0.001` twice, or the stations first and the conveyors later |
| **A bound from the current parameters and the change** | One whole-plant query, only for a change that makes an object faster |

No object passes more parts than its inputs supply and its outputs take, so the slowest object of a line
bounds it. Failures count as 2 / `mtbf`, without `mttr`, so that the order of those two changes does not
matter. Checking only changes that are faster than the plant file, with one node's uncommitted changes, was not
enough; see [live_capacity_exhausts_memory](bugs/live_capacity_exhausts_memory.md).
