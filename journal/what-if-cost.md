# The cost of a what-if

## Problem

A shift change is limited by CPU time: 30 seeds, each with one recording, 16 station stops and 4 area stops. The target was half of 7ffd00f's time
on the reference plant and a third on the coupled one. **Both are missed.** Most of what planners gain comes from
[fewer replications and their order](replication-scheduling.md#first-replications-first).

## Result

CPU seconds for 8 h at edf13d59: the median and range of three runs, and for stations the mean of four stops. Both builds ran at once, beside those of the other plants, on a server with a load of 70 to 190, which slows the plants without
a lookahead by two to three times. Forks are from a live twin after 6 minutes of ground-truth readings. The week-old twin ran for 30 minutes with external IDs, and got 168 h of departures at its rate of shipping.

| Plant | Build | Full | Recording | Station stop | Area stop |
|---|---|---|---|---|---|
| Reference | 7ffd00f | 9.5 (8.7-9.7) | 11.9 (11.2-12.1) | 3.2 (2.9-3.2) | 8.2 (7.8-8.3) |
| | Now | 8.5 (7.6-8.6) | 10.7 (10.0-10.9) | 2.3 (2.2-2.3) | 7.1 (6.8-7.5) |
| A week old | 7ffd00f | 18.5 (17.0-18.7) | 24.9 (23.0-24.9) | 5.5 (5.3-5.7) | 14.8 (14.2-16.7) |
| | Now | 8.7 (7.7-8.9) | 11.0 (9.8-11.3) | 2.1 (2.1-2.2) | 7.4 (6.8-7.6) |
| Coupled | 7ffd00f | 34.3 (29.3-34.8) | 38.2 (32.8-40.0) | 10.5 (10.4-11.2) | 25.0 (23.6-25.3) |
| | Now | 27.9 (26.7-29.8) | 31.7 (30.9-31.9) | 5.3 (5.2-5.5) | 20.9 (20.8-22.3) |
| Short transfers | 7ffd00f | 34.9 (31.2-35.5) | 36.3 (34.7-37.3) | 6.6 (6.1-6.7) | 25.0 (22.1-25.3) |
| | Now | 26.1 (25.5-27.8) | 30.3 (29.8-31.1) | 3.3 (3.3-3.6) | 20.0 (19.6-21.1) |
| Shared fleets | 7ffd00f | 11.2 (10.2-11.6) | 14.6 (13.0-14.6) | 5.4 (5.1-5.4) | 10.9 (10.4-11.2) |
| | Now | 10.0 (8.9-10.1) | 12.6 (11.5-13.2) | 4.0 (3.8-4.1) | 9.2 (8.8-9.8) |
| Serial line | 7ffd00f | 30.6 (27.5-30.8) | 33.2 (29.0-34.1) | 0.28 (0.27-0.29) | 0.47 (0.43-0.57) |
| | Now | 29.0 (26.2-29.2) | 31.0 (29.6-31.7) | 0.35 (0.33-0.36) | 0.54 (0.49-0.55) |
| Car plant, in ms | 7ffd00f | 36 (35-38) | 52 (49-53) | 22 (21-25) | 24 (23-27) |
| | Now | 35 (29-38) | 50 (47-52) | 20 (18-21) | 25 (21-26) |

One seed of a shift change thus takes 1.25 times less on the reference plant, 1.5 times less on the coupled one, and 2.3 times less on the week-old twin. The serial line's stops are almost only fixed costs, and those have risen.
The scheduler's [own waste](shift-change.md) comes on top.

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
| An object's type in its summary, and a transfer's arrivals without a general `Step` | Full run 1.04x on two cores / not measured | Yes |
| Prefetch a tile two groups ahead, and the senders of its next inputs | Station stop 1.02x on two cores / not applicable | Yes |
| Find an output's group without a branch | Under 1%, and less code | Yes |
| Huge pages, which [nodes disable](what-if-duty.md#huge-pages) | Full run 1.07x and 1.13x / 1.10x and 0.97x | No |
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
