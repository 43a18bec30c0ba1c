# Drains and joins

[The cheap epoch](cheap-epoch.md#moves) has replaced this design.

## Problem

A drain ended the epoch at once, and commit stopped until every tail was copied. With `lateness` 1 s, an independent check saw a
lag of 3.2 s with 2.8 million uncommitted readings, and 2.3 s when six idle nodes were drained 200 ms apart. The simulator had
found both, and we had narrowed its check (0f856ed). Its drains overlap again, with any `memory_budget`.

## Options

| Option | Verdict |
|---|---|
| Add the new replica as a fourth, which receives appends | No difference would remain, but it changes the commit path, and an evicted node is in no epoch. Not built. |
| Copy ahead, and let the source record what it gains afterwards | A cost for every reading, and it serves only one source. Not built. |
| Copy the readings ahead, and compare hashes of runs during recovery | Chosen. Recovery does not depend on it, and the same hashes shorten the union of two valid replicas. |

Prefetched readings may be unacknowledged. If their source is lost, keeping them would make one replica differ from the other
two, so they are then discarded. Checkpoints and state changes are still copied while commit stands.

## Each change's gain

The highest lag in single runs on a shared, busy machine; 1.06 s without a drain.

| | Six overlapping drains | Large tail | 30,000 readings/s |
|---|---|---|---|
| Before | 2.3 s | 3.2 s | |
| Prefetch | 2.30 s | 1.37 s | 1.26 s |
| A move also waits until commit has caught up | 1.14 s | 1.27 s | 1.16 s |

Both later rows include the sorted arrays for a tail's readings, so the second overstates the gain of the prefetch.
The last also includes one-pass commit, and the commit point that advances at once after a recovery instead of waiting 200 ms.

## The stall with a large tail

With prefetch, a drain with 2.8 million uncommitted readings still stalled commit for half a second: recovery hashed every
run of readings again. A chunk of readings now caches its digest until it changes, so the prefetch pays for the hashes.
A fence also no longer seals segments.

In three alternating runs on a busy machine, the stalls of a drain and of its end fell from 504-715 ms to 71-86 ms.
