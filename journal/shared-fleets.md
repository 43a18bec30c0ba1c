# Time Warp on lines that share a fleet

## Problem

If lines share AGV fleets or skids, one run gained nothing from more nodes. A fleet answers a request within its approach time and chooses
the vehicle by all earlier loans, so speculation beyond one exchange with it is wrong. Its routes are in many LPs, and a worker had consecutive LPs.
So the slowest dependency of the plant crossed workers, and every round advanced by about a minute.

## Options

| Option | Assessment |
|---|---|
| A better window | The rounds stay: a window of 2 min still needs 535. |
| Partition the plant so that a fleet's lines share an LP | A fleet with 1,171 objects would be eight times a normal LP of the live twin, and a file may fix its LPs. |
| Move whole LPs to the fleet's worker | One LP has routes of several fleets, which joins them all. |
| Move only the lines of each fleet to one worker | Chosen. That worker loads each LP that has one of them, and drops the rest. |

## Measurements

`time_warp_benchmark PLANT WORKERS WINDOW [--no-groups]` on `bench/plant_shapes.py shared-fleets`, one run each on a busy machine. The workers take turns
on one thread. *Slowest* sums the CPU time of each round's slowest worker; a cluster adds an exchange for each round. All rows of one plant have the same digest.

| Plant | Workers | Placement | Window | Rounds | Undone events | CPU s | Slowest, s |
|---|---|---|---|---|---|---|---|
| Approach time 40 s | 8 | LPs | 40 s | 1,041 | 89,240 | 22.6 | 3.1 |
| | 8 | Groups | 4 min | 120 | 0 | 15.9 | 2.5 |
| | 64 | LPs | 40 s | 1,043 | 62,944 | 24.0 | 0.77 |
| | 64 | LPs | 2 min | 535 | 303,018 | 23.5 | 0.88 |
| | 64 | Groups | 4 min | 120 | 0 | 17.2 | 0.75 |
| No approach time | 8 | LPs | 1 min | 1,438 | 538,816 | 29.0 | 4.0 |
| | 8 | Groups | 4 min | 120 | 0 | 15.9 | 2.4 |

The placement of the reference plant, the coupled plant and the short transfers is unchanged. On eight local nodes, with 12,000 objects and 4 h, two runs took 53 and 52 rounds,
against 173 and 171 with 7ffd00f. That machine was too loaded to compare their waits, and no cluster has been timed.

**Wrong guess: take the groups of cache blocking.** That tiling also merges the shortest transfers, to get a longer lookahead. Those joined four of the
five fleets into 5,744 objects, and the slowest worker took 4.9 s. The placement now has its own groups, which ignore transfers and always include a pool's borrowers.

## Limits

- A group of over a quarter of the plant stays divided by LPs. One fleet for all lines therefore gains nothing.
- Queries of the forecast assume whole LPs on each worker. So the forecast keeps its LPs, and runs on one node once a what-if has been regrouped, if that takes under 25 s.
