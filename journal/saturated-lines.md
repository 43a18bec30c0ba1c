# Saturated lines, and queues on the wrong side of them

## Problem

In paint-shop-3 with readers and counters, 46 bodies stood behind the booths for 14 days, while the real ones stood before them. The reader
behind the lanes had adopted them. With counters alone, the sampled repaints made each content a random walk, with 7 surplus parts before `wax`.

The estimates followed those contents. `framing`, `primer`, `polish` and `wax` were up to 12.6% slower than modeled, where the truth has 3.4%,
and with readers the booths had no estimate. These errors cancelled in the forecast, but not in a what-if.

## Decision

The counts do not tell which line waits for which, so the plant file decides. A line that runs within 5% of its modeled pace sets the flow.
A line that is further from its own waits for it. That applies only to guessed contents: a level, or counts since a known start, take precedence.

A suspect counter probes both directions every 8 counts. All lanes must be saturated. It then discards its observations, and the previous
counters skip as many counts as parts have stood before it for four probes. The moves are limited to what its reader has adopted and what the next counter has moved in.
Nothing limits the error of sampled rework, so there the queue must not grow.

Separately, the counter of a lane that has adopted parts may now skip a count if it overfills the section before a reader.

## Steps

Means over the three paint shops, with counters and with readers and counters: seed 1000, 40 shifts, 10 replications. The
content errors are the means of days 3 to 15.

| Step | Bias, % | Coverage, % | Content error, % |
|---|---|---|---|
| Before | 1.31 | 59 | 50 |
| Move adopted queues and those of sampled rework, if any lane is saturated | 0.92 | 68 | With counters alone, the moved parts stayed one section earlier |
| Also discard estimates; move after 8 probes of 16 counts | 1.71 | 56 | |
| Move after 4 probes of 8 counts | 0.97 | 70 | |
| Chosen: saturation includes the stops of 512 counts; the limit on moves; lanes skip counts | 0.84 | 72 | 35 |

Right estimates alone raised the bias, because the wrong ones had hidden the surplus. Without the long average of the stops, any line of the
balanced car plant was saturated for some hours: with counters alone its bias rose from 2.27 to 2.76%, and 127 parts were unaccounted.

**Rejected.** Any lane may skip a count: paint-shop-1 then had 466 unaccounted bodies instead of 1,025, and 1,190 before. But the property test wrote off 7 counts, and allows 6.
Discarding observations whenever a saturated line precedes hid a line that is really slower than that one, while its queue grew.

## Not solved

[A later change](reader-estimates.md) addressed the first and the last of these.

- With counters alone, the surplus of sampled repaints moves to the section before, and not through the loop. The content error rose from 38 to 47% in paint-shop-1,
  and from 20 to 34% in paint-shop-2. It fell from 40 to 34% in paint-shop-3.
- If the lanes are over 5% slower than modeled, or another line is as slow, no line is saturated. With readers and counters, paint-shop-2 keeps an error of 39%, from 60%.
- Readers alone give no pace. Two designs were not built. A factor from the forecast record would also absorb the errors of content, and then be
  wrong for any other horizon. Slowing a section's stations until no queue stands at its reader needs proof that the reader is not blocked.
