# Why a counted station is silent

## The problem

Model version 2 showed a station as `working` for two cycles after its predicted completion, and then as
`down`, whatever the cause. A fork repaired each such station: a starved booth with `fault` = 0 gave 1,800 jobs
in the next hour instead of 3,600. A 30 s station with the counter of a 62 s line was 99% working, and the bottleneck.

## Options

The test line has five counted stations with buffers of 20. The middle one stops, and the model's
buffers are wrong by eight parts, as they are after a start without readers.

| Rule | Stations down |
|---|---|
| The station's own sensors, part and credits | 5 |
| Also a probe along the main flow | 1, the right one |

The local rule fails because the contents between gates are estimates: the model sees supply and space that
the plant lacks. What does not depend on contents is the order of the last counts. A starved station counted
after the one that starves it, and a blocked one after the one that blocks it. So the cause is the silent
station with the oldest last count; within the clock tolerance, the one downstream. A probe passes silent gates
that do not explain it, or a line that stops at once would have a cause at each local minimum.

Rejected on paper: refuting the explanation when the buffers between are half full or half empty. It would
separate two simultaneous stops, but it trusts the contents again. So without fault sensors, the second stop is
hidden while the first lasts. A probe ends at an object that is off shift; otherwise a shop with fewer shifts
would hide every stop behind it all night.

## Late, but not yet silent

A counter cannot tell a slow station from one that waits for a slow neighbor without a counter. Calling all
lateness waiting would hide a counted station that is slower than its model. It is waiting only if a station between
this counter and the next has at least 80% of its cycle time, the threshold that pacing uses.

This has a price. On the car plant without its calendar, 24 h, where all stations are 3% slower than modeled:

| Working share, seeds 1 to 3 | Truth | Version 2 | Version 3 |
|---|---|---|---|
| A counter on every station | 0.861, 0.870, 0.884 | 0.868, 0.875, 0.890 | 0.861, 0.867, 0.882 |
| Line-end counters | the same | 0.864, 0.876, 0.890 | 0.848, 0.861, 0.875 |

Both versions name the true bottleneck in these runs.

## Overtime

Jobs outside the calendar added ideal time and no planned time: OEE 1.04 instead of 0.83. Reclassifying the
time before such a job would make a cumulative total fall, and shares of an interval negative. So each job makes
the cycle after it working time, followed by a short starved period. A job counts only if the same span before it
was off shift, or an hourly sample at the end of a shift would invent an hour of overtime.
