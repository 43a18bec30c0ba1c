# Cache blocking on one core

## Problem

The reference plant's states, definitions and events far exceed a core's cache, and consecutive events
in time belong to unrelated lines. Even with [prefetching](prefetching.md), the sequential engine mostly
waited for memory. Yet transfers take at least 4 minutes, so a line can run that far alone.

## Design

Each *group* of tiles runs through one lookahead window at a time. Small groups share one sorted array for
the events within the window, which stays in the cache. Zero-delay events go to a ring of 16.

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
