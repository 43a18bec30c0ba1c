# Estimates in the objects' own state

## Problem

Forecasts used the plant file's values, which overstate the ground truth by about 5%. Estimates had to be deterministic,
and to cost the main job and a fork next to nothing. [docs/estimates.md](../docs/estimates.md) has the result.

## Design

Each sensed object keeps decaying sums of its observations in its own records. Rollback, checkpoints, replication and
`verify` then apply unchanged, and a fork has the estimates without reading history. A counter observes a whole line, so
a survey message collects the line's modeled values and distributes the factors.

The live twin keeps the modeled values, so that its estimates do not feed back into what it observes.

## Steps

The difficulty is to tell a line's own stop from starvation and blocking. The bias is that of
`bench/forecast_accuracy.py` on tuning seeds, with a standard error of about 0.3 points.

| Step | Faults, readers and counters | Counters | Counters, known start |
|---|---|---|---|
| First version: booths had no estimates, and feeder lines 2 to 5 times too many failures | +0.95% | -1.53% | |
| Supply is checked before the first station; a feeder line must have been blocked once | +0.50% | | |
| Rejected: count stops also while the gate holds or owes jobs | | -4.37% | -1.25% |
| Count them only while it is even | +0.51% | -3.47% | +0.05% |
| Subtract setups; no failure estimate while the queue behind a line is unknown | +0.40% | -2.42% | +0.05% |

Counters alone do not determine the contents after a start without `initial_parts`. The twin then takes blocking for
failures. That case misses the target. On 16 fresh seeds the first column was +0.57 ± 0.13%, which misses it too; the
cause was not traced.

## Cost

Tracking the car plant for 96 h took 13.43 instead of 13.16 million events, including the
[outage recovery](outage-recovery.md). The CPU time was within the noise of a shared machine. Commit lag and history size
were not measured. The reference plant has no counters, and so no surveys.
