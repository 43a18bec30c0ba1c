# The content of a section, and the identity of its parts

## Problem

Gates made flows right, but the twin took its own content for a fact. Started on a running plant, each
count dragged the newest body through a whole section, so the section stayed empty for good. An unknown
ID always added a body, and the surplus left as scrap. `bench/tracking_convergence.py` was written to
see this (car plant, 32 h, seeds 21 to 23, which no tuning used). Model version 2 gave:

| Situation, sensors | Result |
|---|---|
| Start without initial parts, counters | Work in progress 75% off; the next shift's forecast 60% low |
| The same, readers and counters | 29 units falsely scrapped; 82% of bodies in the right area |
| 2% misreads, readers | Output 20% off |
| All situations, all sensors | Work in progress 40% off; 561 units falsely scrapped |

The figures of version 3 are in docs/plant-validation.md.

## Decisions

These were settled by reasoning; the alternatives were not built.

**A pull carries the modeled time that it may skip.** Beyond that, a gate adopts a part. The limit is a
cycle plus a third of the section's time, so that a plant 20% faster than its model adopts nothing. After
a first adoption it is half a cycle plus 1/64, or the section would fill only to two thirds. The divisors
were not swept.

**A counter adopts only until it has passed twice its section's capacity.** Later, a frozen counter
upstream would make it invent a second content.

**An unknown ID renames first.** A misread and a body that the first reader skipped look the same until
the next sighting. A wrong rename is undone one cycle later, when the former ID is read; a wrong adoption
leaves a duplicate. For a skipped body the *source* supplies the part, because counters on the way have
counted it.

**A returning body is corrected at the sink,** which withdraws its next part. A flag on the body would
have left the job count wrong during the whole repaint, and `Part` has no free bit.

**A level holds parts back,** so that adopted parts do not flow on and become jobs.

## Each change's own gain

Two or three seeds. "Small" plants have four lines with ovens, a split and a repair loop at the end.

| Change | Case and metric | Before | After |
|---|---|---|---|
| A section with a level sensor may always adopt | Running start, counters and levels: WIP error, seed 1 | 13.8% | 2.2% or less |
| No time limit for the pull of a misread | Misreads, readers: output error | 4.3% | 3.0% |
| An adoption behind a repair loop later withdraws an overtaken part | The same | 3.0% | 0.6-1.1% |
| So does a guessed ID, and a shipped body returns instead of renaming | All situations, readers: WIP error | 16.5% | 3.1% |
| A body that only the model sent to repair ships | Small plant that ends at its inspection: output error | 5.3% | 0.1% |
| There, a guessed ID withdraws nothing | The same with misreads | 3.3% | 0.1% |
| A counter that overfills a reader's section skips a count (before the guards below) | Small plant, start, readers and counters: right area | 82% | 99% |
| A reader that loses reads keeps 2 overtaken bodies, not 8 | Readers that lose 5%: output error, jobs | about 15 | 5 |

## What failed

**Withdrawing a surplus where parts queue.** A reader withdraws from its own section, although the
surplus may have been before a counter. A message that looked upstream for a queue and let the counters
between pass one more part raised the right area only from 75.8% to 77.4%: the reader's own queue lasts
until the surplus is gone. It was removed. Guessed initial parts therefore still give worse locations
with readers and counters than with readers alone, and the docs advise leaving them out.

**Renaming the next part for a shipped ID** balances on average, but each rename makes the next sighting
a shipped ID too, and the series ended in adoptions.

**Letting overtaken bodies pass a reader after 30 sightings** where rework leaves its section shipped
the bodies that were being repainted: output 5.8% off. It takes 120 there.

**Any part without a real ID as a surplus** cost 107 jobs in a plant whose readers report the model's
own IDs. The sighted ID must be real.

**The car plant hid a 5% error,** because its last gate counts the output. Only other plants showed that
wrongly sampled rework was withdrawn and its job lost.

**Skipped counts** broke the property test's bound of 1% written off (164 against 121). They now need a
frequent counter and a closed section of at least four slots.

## Not solved

With readers only and all situations together, small plants miss the targets: output up to about 3% and
work in progress up to about 7% off. If a line keeps running while all its tags are bad for hours, jobs
that a faster model shipped stay counted when readers are downstream. [reader-sequences.md](reader-sequences.md)
has the later work on both.
