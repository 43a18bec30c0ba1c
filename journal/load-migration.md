# Static placement or load-driven migration

**Question.** Should LPs move off a node when one area of the plant produces most readings?

**What was built** (commit da3f7e0, removed by the next one that names it). Every `balance_interval`, a wave
collected each LP's reading count. The coordinator swapped the homes of busy and quiet LPs if that lowered
the peak by a quarter, and started a new epoch, which moved them like any other placement change.

**Test.** The reference plant on 16 local nodes, 100,000 readings/s for 45 s, half of them on the 25 LPs of one
node. Alternating runs on a shared machine with a load average of 25 to 70. CPU is measured from 25 to 40 s,
after the move. `verify` agreed in every run.

| Placement | Busiest node's CPU | Median node | Lag p50 | Lag p99 | Longest stall |
|---|---|---|---|---|---|
| Static | 30%, 40%, 33% | 10%, 15%, 11% | 204, 170, 204 ms | 297, 251, 364 ms | 140, 159, 185 ms |
| Migration | 29%, 25% | 16%, 13% | 179, 200 ms | 296, 407 ms | 373, 441 ms |

A third run with migration is void: the machine's disk filled up during it.

**Result.** Migration takes about a fifth off the busiest node, and gains no lag, at a rate where that node
alone receives 53,000 readings/s, nearly twice the whole reference load. It costs a stall, a copy of each moved
LP's entire history, and the locality of neighboring LPs, on which gateways and what-ifs rely. The busiest node
also stays well above the median, probably because the gateways of that area keep sending it mixed batches,
which it forwards; we did not confirm that.

We kept static placement. A node that really cannot keep up is relieved of its LPs by the failure detector.

## Primaries follow load

1,000,000 readings/s on one node's LPs gave a lag of up to 4.7 s, against 0.2 s when spread. A change of the primary among an LP's replicas copies nothing,
so it lacks the main cost of the migration above. It can spread one node's work over three.

Each node reports the CPU share of its protocol thread every second. Only a node above 70%, or one that limits ingest, counts its readings by LP, so a normal load pays nothing.
The coordinator assumes that the share is proportional to the readings, and starts an epoch if the highest share falls by a fifth.
The gain in lag is not measured, because the host was overloaded. There a starved node saturated at 39%, and in another run two of five hot LPs moved.

**Failed neighbors.** The ring gave all LPs of eight failed neighbors to the same three nodes. The search for replicas now skips full nodes, and
the primaries shift along chains of replicas until none has over twice its share. Rounding the limit up for each node allowed ten replicas with one LP for each node, and three primaries where two is the limit.
