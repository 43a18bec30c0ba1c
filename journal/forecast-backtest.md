# The backtest, and when a line runs at its own pace

## Problem

A feeder of 50 s that a station of 57 s always blocked was estimated at 57 s. Its real queue was one slot shorter than
the twin's, so the twin saw space. A what-if that speeds up that station then gains nothing.

## Decision

The twin's content differs from the plant's by an unknown offset. The plant's queue is at most full when the twin's is
at its peak, so only a content below that peak proves space. The same holds for the loans of a carrier pool. The distance
of 3 parts and the decay of one part in 512 counts were not swept.

A fixed margin below the capacity was not built: with counters alone, the twin's queue behind `floor-8` lacked 9 parts.
The fastest observed pace was not built either, because a line that is always blocked never shows its own.

The estimated cycle factors of the car plant after 120 h with all sensors. The true one is about 1.035 with micro-stops.

| Line | Before | After |
|---|---|---|
| doors | 1.062 | 1.036 |
| hood | 1.056 | No estimate |
| left-side | 1.044 | 1.038 |
| floor | 1.042 | 1.033 |
| skid-loading, which waits for skids | 1.073 | 1.060 |

A line directly behind an inspection without verdicts took the gaps of real rework for failures: its `mtbf` was 5 to 6% of
the modeled one, where the truth has 77%. It now keeps its modeled failures.

## The cost

The wrong estimates had hidden what nothing estimates: travel times, and lines without samples. So the bias rose.
Both rules were measured together, on seed 1000 with 40 shifts and 10 replications. The second build also had
other changes to tracking, which left the contents with counters alone unchanged.

| Bias with counters alone, % | Before | After |
|---|---|---|
| car | 2.10 | 2.27 |
| paint-shop-1 | 1.44 | 3.09 |
| paint-shop-2 | 0.50 | 0.68 |
| paint-shop-3 | 0.72 | 2.10 |

The bottleneck of paint-shop-1 had no estimate, because the part on the one-slot conveyor before it was still traveling
at most counts. A full conveyor now counts as supply. That alone lowered its bias from 3.09 to 1.03% with counters, and from
3.48 to 0.13% with all sensors. It raised that of paint-shop-3 with readers and counters from 1.37 to 2.16%.

A common factor for the lines without samples would remove much of it here, but only because this ground truth slows all
stations alike. It was not tried.

## Effects of changes

The [ten effects](../docs/plant-validation.md#effects-of-changes) are the same before and after the corrections of sinks and initial queues. The largest difference, 3.4 standard errors, is that of
`booth-b-2` 50% slower: -108.7 jobs predicted, and -85.6 true. From the seeds 2000 and 3000 it is -68.6 against -54.5, and -90.4 against -95.0, each with standard errors of 4 to 5.
So its sign depends on the start. [One cause](bugs/last_lane_takes_waiting_for_cycle_time.md) was found later.

## Open

- Readers give no estimates. The twin's lanes then run too fast, and their queue lies behind them instead of before them.
- With readers and counters but no levels, the reader after a merge adopts the initial queue in its own section. In
  paint-shop-3 the truth has 47 bodies before the booths and none behind; the twin has 0 and 46, for all 14 days.
