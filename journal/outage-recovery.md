# A wrong content is a wrong flow

## Problem

Three sensor layouts kept 7 to 12 extra jobs after a 2 h outage, and a slow model stayed 11 to 21 short
([reader-sequences.md](reader-sequences.md)). Those were seven chosen layouts, so `bench/tracking_layouts.py` was
written to try all 254, with 108 kinds of outage. On a sixteenth of them (seed 1), the values that the sensors
determine were wrong by more than 3 in 9% of the cases for the output (by up to 143 jobs), 4% for the contents and
23% for the jobs of the other stations.

The cause was common to a final repair loop and to guessed `initial_parts`. Evidence corrected the content of a section,
but a content is inflow minus outflow, and nothing corrected the flow that had been guessed.

## Design

**A counter never gives up its count.** It holds or pulls. Readers adapt to it.

**A reader infers its debt.** Each count goes to the readers of the same flow, which keep the offset to their own
number. The first count after an outage says how far the offset has moved. That needs no state on the counter, and no
common start of the outage.

**One message corrects a flow.** It follows the links, withdraws parts without a real ID, and uncounts the rest at each
gate and output that it crosses, up to the sink. The result is the same wherever it finds the parts, so it needs no
IDs. It replaced the withdrawal by serial number through the directory, and the three rules for who sends it.

**IDs have the last word.** A reader sums what it adopts and withdraws. When the sequence is right again, the sum
corrects its own flow, as far as the slots between it and its counter allow, and the flow upstream beyond that.

Rejected on paper:

| Option | Why not |
|---|---|
| Readers hold back too, and name the parts that have passed | After a long stop, a body that has just entered is reported as shipped |
| All counters write off their debt, and the last tells the sink | Discards the contents between counters, which they determine |
| Released gates keep their measured rate | Right only for a steady line, and it fights the gates that still report. It remains as a reader's last resort. |

## Steps

Cases with a wrong determined value, in random samples of the layouts:

| Step | Wrong cases | Of |
|---|---|---|
| Before | 489 | 1,620 |
| Estimates; a reader withdraws one part for each sighting | 88 | 3,348 |
| It withdraws all at once; levels wait for the gates' debts (2 h outages only, from here on) | 30 | 1,674 |
| The balance is settled when the sequence returns; an estimate forces no gate | 17 | 2,700 |
| The correction also goes upstream across counters (random lines) | 1 | 2,016 |
| Settling waits for 16 sightings in order; an overflow is corrected once (all layouts and outages, fresh seed 21) | 2 | 27,432 |

Withdrawing one part at a time failed because the counter downstream held its whole debt meanwhile, and the section overflowed.

The other two faults (`bench/tracking_convergence.py`):

| Change | Case | Before | After |
|---|---|---|---|
| Corrections in a final repair loop go to the sink | `inspection`, counters and levels, seeds 31 and 32: output error | 1.6, 0.6% | 0.1, 0.2% |
| A body whose sampled repair no reader confirms ships at once | `inspection`, readers: work in progress error | 3.7, 4.4% | 1.2, 1.5% |
| A shipped ID admits no part with a real ID | `inspection`, all situations, readers and counters, seed 31: output error | 5.4% | 1.5% |
| Bodies that arrive too early move a withdrawn surplus before the counter | Car plant, guessed `initial_parts`: right area | 83.1% | 94.7% |

The last had been tried at the time of the withdrawal, for 1.6 points. The gap reaches the reader only an oven's dwell time
later: the twin had 1 body in a 35-minute oven, and 38 in an empty store.

## What failed

- **Passing every body before a known ID** after an outage. Exchanges put IDs out of order, so one sighting emptied a whole
  section (57 jobs), and in a loop it never ended. The estimated debt now bounds it.
- **Adopting instead of naming a part further upstream** overfilled sections that were nearly full.
- **Holding parts at the reported level,** not only below it: the work in progress error rose from 2-8% to 3-14%.
- **Taking many write-offs for lost reads.** An outage writes off as many, after which a reader behind parallel lines let
  30 overtaken bodies pass.

## Deleting special cases

Seventeen rules were switched off one at a time, on four plants with bad reads, repainting and rare samples. Four that changed
the mean errors by about 0.01 points or improved them were deleted: a longer wait behind a rework exit, a withdrawal after 16
overtaken bodies, the adoption of a skipped body, and the tolerance of a level. The return of a body that has passed early
looked as useless, and was restored when fresh seeds gave 2.5% instead of 1.0% in output. So was the wait behind a rework exit:
without it, one seed of three wrote off repainted bodies as lost reads, which lowered the threshold for the next, and ended 5.7%
too high. Mean errors on a few seeds do not show such a rule's value.

The directory grew from 3,555 to 4,479 lines. With a counter on every station, sampled every 5 minutes, the share of bodies in the right
area fell from 93.1 to 90.8% (worst seed: 91.6 to 79.2%); that was not traced.
