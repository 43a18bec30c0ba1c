# Cache blocking on one core

## Problem

The reference plant's states, definitions and events far exceed a core's cache, and consecutive events
in time belong to unrelated lines. Even with [prefetching](prefetching.md), the sequential engine mostly
waited for memory. Yet transfers take at least 4 minutes, so a line can run that far alone.

## Design

Each *group* of tiles runs through one lookahead window at a time. Small groups share one queue for
the events within the window, which stays in the cache. It was first a sorted array, and is now a calendar queue
([plant-handler-speed](plant-handler-speed.md)). Zero-delay events go to a small sorted array.

The plant cannot promise a lookahead: an inserted object or a tracking search may send without delay across
any boundary. A declared bound would make correctness depend on every future rule of the model. So the engine
checks each event between groups, merges the groups of a short one, and restarts the run if that event
fell within the current window. Restarting needs no state saving. Windows with readings run as one group,
because changes are the usual cause; the third restart uses one group throughout.

## Measurements

Variants ran concurrently, pinned to one core of a busy machine. Totals are in
[differential-simulation](differential-simulation.md#results).

| Change | Own gain | Kept |
|---|---|---|
| Blocking, with the ring and samples in place (separate runs) | Reference 27.5 s to 11.6 s | Yes |
| Prefetch one object of the next group for each delayed event | Reference 7-10% | Yes |
| A sorted array instead of a heap within the window | Reference 2-5% | Yes; above 64 entries it becomes a heap |
| A compact array of each object's tile | None on the reference plant. Coupled plants were up to 13% slower, since nothing prefetched it. | No |
| In a large group, prefetch the whole receiver when a zero-delay event is sent | Coupled 3-13% | Yes |
| Also prefetch the whole state of upcoming timers | None | No |
| Test activity on the object instead of the tile | None | No |

We first blocked every plant with 10 s of lookahead. A shape that we had not tuned on showed the error:

| Shortest transfer (cycles are about 41 s) | 12 s | 30 s | 60 s | 120 s |
|---|---|---|---|---|
| Speed relative to one group | 0.7-0.9 | 1.3-1.4 | 1.9-2.1 | 1.5-2.0 |

The minimum is now half of the median cycle time. Below it, as on the coupled plant, a full run is bound by
memory and at best 1.3 times as fast as before. Blocking such a plant would need rollback, and we did not
build that: each line exchanges several zero-delay events with its neighbors in every cycle.

## A plant without lookahead

Halving the handler's instructions gained almost nothing on the coupled plant. We built three ways to feed the loop from
one large group. Speed is relative to d49a1b0, with the variants running at once on one core, on two cores.

| Design | Commit | Instructions for each event, 3,000 objects | Speed |
|---|---|---|---|
| Before | d49a1b0 | 922 | 1 |
| A timing wheel passes one instant at a time | 82869e7 | 590 | 1.06-1.07 |
| It passes 48 events, and the loop prefetches for the next 48 | 53d8951 | 583 | 1.05 |
| No wheel: a window is cut into unsorted batches | 92b93d6 | 526 | 1.07-1.10 |

We kept the last, which is the simplest and also helps plants that fit into the cache. These changed the time by 5% or less,
mostly for the worse: prefetching two or three neighbors deep, 4, 7 or 32 lines of each state, one object for each event
instead of three for each instant, batches of 12 or 16, prefetching an object when its event begins, and huge pages.

Bandwidth is not the limit: a loop that updates 24 prefetched lines at random places takes 50-85 ns, and an instant takes
600. The time goes to objects that no hint predicts, such as a blocked queue that restarts or the next branch of a merge.
Each costs several dependent misses. Prefetching more objects costs as much as it saves.

Blocking would need rollback or a bound on each link that depends on its state. We estimated both and built neither.
Iterating a window until the inputs of all lines agree needs at least three passes, which cancels the gain. A bound from
the conveyors' travel times is 12 s, for which the table above shows a loss.
