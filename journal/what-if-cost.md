# The cost of a what-if

## Problem

A shift change is limited by CPU time: 30 seeds, each with one recording, 16 station stops and 4 area stops. The target was half of 7ffd00f's time
on the reference plant and a third on the coupled one. **Both are missed.** Most of what planners gain comes from
[fewer replications and their order](replication-scheduling.md#first-replications-first).

## Result

CPU seconds for 8 h, forked from a live twin after 1 h; the mean of 8 station stops and of 2 area stops. Both versions ran at once on one core, on each of three
cores of an overloaded machine, so compare only figures at the same position. Sharing a core's cache slows the coupled plant most.

| Plant | Run | 7ffd00f | Now | Million events |
|---|---|---|---|---|
| Reference | Full | 6.49, 6.50, 9.33 | 6.30, 6.30, 9.12 | 87 |
| | Recording | 8.31, 8.42, 10.21 | 8.07, 8.14, 9.74 | 87 |
| | Station stop | 1.34, 1.34, 2.15 | 1.03, 1.03, 1.64 | 12.8 to 7.7 |
| | Area stop | 5.56, 5.74, 6.52 | 5.47, 5.45, 6.79 | 68 to 64 |
| | One seed of a shift change, computed | 52, 53, 71 | 46, 46, 63 | |
| Coupled | Full | 21.4, 22.5, 25.7 | 20.6, 22.1, 24.5 | 88 |
| | Recording | 27.1, 35.3, 31.1 | 26.5, 33.5, 30.1 | 88 |
| | Station stop | 4.88, 5.04, 4.69 | 2.63, 2.82, 2.91 | 18.4 to 10.1 |
| | Area stop | 17.7, 16.8, 29.1 | 14.8, 15.3, 20.0 | 76 to 66 |
| | One seed of a shift change, computed | 176, 183, 223 | 127, 140, 157 | |

## Each change

Rows marked *prototype* were measured on a prototype of the change, on 7ffd00f.

| Change | Own gain, reference / coupled | Kept |
|---|---|---|
| Forks omit the departures of bodies. With real IDs, those grew by 1 MB an hour for a week. A what-if with orders looks up only their IDs. | Week-old twin: state from 184 to 19 MB, full run 2.3x, station stop 2.0x (prototype). None on a new twin. | Yes |
| [Relabeling](relabeling.md) | Station stop 1.33x / 1.43x (prototype) | Yes |
| Prefetch what markers read | Coupled station stop 1.12x (prototype) | Yes |
| Disable the GCC passes whose clones `flatten` does not inline | 1.06x / none (prototype) | Yes |
| At the end of a run, decompress only pending inputs; walk the lane stations instead of searching them | A differential run without a change: 0.43 to 0.35 s; within noise for a stop | Yes |
| [Keep the lines of a fleet on one worker](shared-fleets.md) | 120 rounds instead of 535 to 1,438 | Yes |
| A precision of 3 jobs or 5% instead of 30 seeds | 4.2x fewer runs (prototype, on recorded pairs) | Yes |
| Prefetch into the second-level cache | Coupled full run 1.01x | No |
| Also prefetch only five lines of each state | 1.00x and 1.08x on two cores | No |
| Also prefetch a second upstream neighbor, or both | 0.96x; 0.94x | No |
| Batches sized by a differential run's own events | Coupled station stop 0.99x | No |
| Apply credits without an event; PGO with LTO | 1-2%; none (prototype) | No |

## Where the time goes

Percent of `perf` samples at 75d57a47, forked from a live twin after 1 h, on a busy machine. One profile each.

| Run | Handler and loop | Prefetching and batches | The largest other function |
|---|---|---|---|
| Reference, station stop | 37 | 5 | 2.4 |
| Reference, area stop | 57 | 8 | 3.3 |
| Coupled, station stop | 37 | 21 | 3.1 |
| Coupled, full | 51 | 28 | 5.9 |

The final state, which restores every line, takes 15% of a station stop of the reference plant. No small change remains that would approach the target.

## Roofline

A prototype simulated plants of plain lines with the same random streams, and matched the product's counters at 32 sample times.

| Design | Nanoseconds for a hand-off | Rules written once |
|---|---|---|
| The product, with 2.56 events for a hand-off | 155 / 269 | Yes |
| One event for a hand-off | 49 / 72 | No |
| A max-plus recursion | 12.6 / 26 | No |

On the reference plant, a run is bound by about 430 instructions for each event. Half of them are the rules, and no line of the loop has over 3%. The
coupled plant adds memory stalls, which are over half of its time on a busy machine, and prefetching more only moves them. Three designs remain, none of them built:

- **Block the coupled plant** by letting a line run until it lacks a credit. Its exit has three credits for each successor, so we estimate that it
  would advance about one cycle for each visit. A lookahead of 30 s [gains 1.3 to 1.4x](cache-blocking.md), and differential runs would need the same logic.
- **Split each line into entry, body and exit tiles.** About half of a station stop's events are in lines whose stations do not differ, such as those that only get a late credit. We estimate 8% of a shift
  change, for baselines that are 70% larger, so that a node with the default memory could no longer record one.
- **Fewer events for a hand-off** needs new tie rules, and changes what tracking sees in the live twin.
