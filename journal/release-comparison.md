# Against release af517d9

The current figures are in [docs/performance.md](../docs/performance.md), which also describes the hardware and the commands.

## The main job

The same 80 machines ran af517d9, 8602c94 and the floor in turn, for 45 s each, with 20 planners. `verify` agreed in all six runs.

| | af517d9 | 8602c94 |
|---|---|---|
| Lag p50, ms | 222, 222, 227 | 172, 175, 180 |
| Lag p99, ms | 284, 268, 286 | 206, 215, 276 |
| Own share, median of p50 and of p99, ms | 77; 139 | 30; 70 |
| Refused, % | 0.077, 0.078, 0.080 | 0.133, 0.127, 0.118 |
| Acknowledgement p99, ms | 27, 23, 23 | 24, 23, 32 |
| What-if wait p50, s | 3.5, 3.6, 3.5 | 2.3, 2.2, 2.3 |
| What-if wait p95, s | 7.1, 4.6, 4.0 | 2.7, 2.7, 2.9 |
| Largest sampled node, MiB | 196, 206, 204 | 256, 273, 272 |

The *floor* is a throwaway Python program with only the packets and syncs of a one-pass round, every 10 ms: down a tree, a sync
on each node and its two replicas, up again, and a sync on three voters. Its lag p50 and p99 were 23.6 and 60 ms, then 23.4 and 55 ms.
The third run gave 86 and 1,181 ms, but we had copied a new build to all machines during it. Its replacement, 13 minutes later,
gave 23.0 and 66 ms.

The published rows are from ea48290, which ran next on those machines and did not alternate with these two. Its lag p99, in the
order of the runs, was 214, 498, 368, 278, 297, 254, 228, 248 and 197 ms. From the second run on that falls almost steadily, whatever
the workload, so we suspect the hosts. Its median wait was 2.1, 2.7 and 3.4 s. We did not separate the machines' share of that from
the scheduler's changes between the two commits.

### With grants

Another set of 80 machines ran these five in turn, three times, for 45 s each (the floor for 20 s), with 20 planners. `verify` agreed in all 12 runs.

| | Lag p50, ms | Lag p99, ms | Refused, % | Acknowledgement p99, ms | What-if wait p95, s |
|---|---|---|---|---|---|
| af517d9 | 248, 233, 239 | 352, 336, 367 | 0.08 | 37, 28, 30 | 5.9, 5.9, 6.7 |
| d49a1b0 | 180, 175, 183 | 246, 231, 253 | 0.12 | 32, 32, 32 | 10.8, 10.5, 20.7 |
| faa0b79 | 167, 165, 170 | 211, 196, 242 | 0.13 | 33, 33, 35 | 3.3, 2.7, 2.6 |
| faa0b79, coupled plant | 166, 166, 166 | 201, 196, 209 | 0.14 | 32, 32, 31 | 8.2, 5.9, 9.9 |
| The floor | 39, 36, 35 | 189, 188, 138 | | | |

The floor is that of a round through every node, so [grants](commit-grants.md) can be below it. It was much higher than on the first set. The what-ifs of d49a1b0 were
slower than the release's here, so the late changes that we had suspected did include a regression.

The published rows of d49a1b0 had been:

| Run | Lag p50, ms | Lag p99, ms | Refused | Acknowledgement p99, ms | What-if wait p50, s | p95, s |
|---|---|---|---|---|---|---|
| 80 machines, 20 planners | 173 (173-173) | 228 (214-278) | 0.13% | 29 (28-45) | 2.7 (2.1-3.4) | 3.7 (3.1-5.6) |
| The same, coupled plant | 181 (180-182) | 297 (248-498) | 0.12% | 44 (31-67) | 7.4 (6.2-8.1) | 12.4 (11.9-14.5) |
| 80 machines, no planners | 178 (170-179) | 254 (197-368) | 0.13% | 37 (24-57) | | |
| 5 machines, no planners | 182 (181-185) | 256 (240-303) | 0.10% | 51 (45-57) | | |
| Target | | 250 | 0.2% | 20 | | 5 |

## Queries

Five machines under the feed, one client, alternately; each run's median in ms.

| Read | af517d9 | 8602c94 |
|---|---|---|
| One object at a random time | 9.3, 8.8, 8.5 | 6.5, 6.4, 5.8 |
| One object at the commit point | 16, 17, 16 | 9.4, 7.5, 7.5 |
| Summary at the commit point | 136, 104, 112 | 129, 68, 158 |
| Summary at a random time | 218, 221, 231 | 783, 920, 749 |
| A body's trace | 266, 279, 310 | 986, 879, 1,184 |
| KPIs of an interval | 468, 643, 492 | 1,611, 1,187, 2,320 |
| Export of 30 s, where it finished in time | 9,100; 13,300 | 18,100, in a separate run |

Whole-plant reads of the past are 3.5 times slower there. That is probably the price of [the query share](query-flow-control.md),
which also applies to a single client.

Not explained: on 80 machines, 2,000 reads of one object twice did not finish within 50 s. Each attempt began just after we had
terminated the previous benchmark. On a later cluster these reads took 6 ms, as they had before.

## Kernel

The kernel got hooks for differential simulation and indexed snapshots, and processes got the new [pacer](round-pacing.md).
Both commits ran alternately on an idle server, three times, with two runs of each parallel engine in each turn. Millions of
committed events a second:

| Workload | af517d9 | a0d790a | Change |
|---|---|---|---|
| PHOLD, sequential | 16.1 (12.9-16.2) | 16.9 (16.8-17.3) | +5% |
| PHOLD, 16 threads | 80 (78-85) | 76 (68-82) | -6% |
| PHOLD, 8 processes | 24.7 (22.1-30.4) | 18.5 (16.9-20.9) | **-25%** |
| Reference plant, sequential | 4.6 (4.5-5.6) | 4.9 (3.5-4.9) | Within the range |
| Reference plant, 16 threads | 53 (41-56) | 50 (40-57) | Within the range |

Processes now undo 1.4 to 1.7 million of 22 million events, where they undid 0.23 million. The probable cause is the pacer's wider
window, which was tuned for exchanges of 12 ms between machines. We did not isolate it.
