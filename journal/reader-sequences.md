# Readers after outages and bad reads

[outage-recovery.md](outage-recovery.md) replaced the first section's mechanism, and resolved the last section.

## An outage of a running line

A serial line (load, oven, seal, dryer, check) ships 418 bodies in 8 h, and all tags are bad for 2 h. The
released model is 20% faster. A counter settles its debt by holding parts back, but a reader admits a part
for each sighting and adopts those that its section lacks, so the debt stayed in the output.

A counter beside a reader now withdraws its own debt. A reader behind a counter withdraws one part that passed
while it was released for each body that it adopts. Matching unknown IDs with earlier passages was rejected
without being built: the sighted bodies would have had no location.

| Readers | Counters | Extra jobs before | After |
|---|---|---|---|
| in, seal, check | load, seal, check | 13 | 0 |
| in, seal, check | seal | 13 | 0 |
| in, check | load | 13 | 1 |
| in, check | seal | 13 | 7 |
| in, seal, check | load | 13 | 12 |
| seal, check | load, seal, check | 12 | 12 |
| in, seal, check | none | 13 | 12 |

Only in the last row do the sensors not determine the output. A model that is 10% slower than the line
stays 11 to 21 jobs short unless the last station has a counter; before these changes it was 10 to 20.

## Combined read errors

Misreads and failed reads each cost at most 0.2% of the output, but together 1.5%. The figures are the
means of seeds 1 to 4 over 24 h, on a small plant with four readers and no counter.

| Change | Situation and metric | Without | With |
|---|---|---|---|
| In a fixed order, an unknown ID is the next part's, not that of a part without an ID far upstream | Misread and failed reads: output error | 1.4% | 0.2% |
| A guessed match keeps the earlier passages, with which a line catches up after an outage | All: right area | 80.6% | 89.7% |
| A skipped body is adopted instead of naming a part far upstream | All three read errors: output error | 0.6% | 0.2% |
| A body that the model has behind the reader returns; an exchange kept every later ID ahead | All: output error | 0.6% | 0.2% |

The first two rows were measured before the last two changes existed. With all situations except misreads,
the error of the work in progress fell from 32% to 1.6%.

Returning bodies to a reader beside a rarely sampled counter counted them twice: the car plant's worst area
was 6.6% off in jobs instead of 0.1%. No body returns to an object with a counter.

A record of the parts that passed on a failed read gained nothing once bodies returned, and was removed.
Keeping passages exposed that the limit on their number evicted the newest one, which a sighting needs: up to
86 extra jobs. The limit now applies before a passage is appended.

## Readers that lose 5% of their reads

A guessed ID counts as a possible duplicate, for which the reader withdrew an overtaken body. With lost reads,
that body is real. The figures are for the car plant.

| Design | Output error in 48 h, seeds 1 to 5 | All situations: output error |
|---|---|---|
| Model version 2 | 7.0 jobs | |
| Withdraw every possible duplicate | 9.4 | 0.1% |
| The same, and keep no overtaken body as possible scrap | 7.6 | |
| Withdraw none after 8 written-off passages | 4.2 | 4.5%: an outage writes off as many |
| Withdraw none while unexplained overtaken bodies exceed explained ones by more than 8 (chosen) | 4.2 | 0.1% |

On seeds 6 to 9, the first, second and last rows give 9.2, 10.2 and 6.0 jobs. The error of the worst area's
jobs stays at 1.4%, against 0.6% in version 2.

## Remaining misses

Three of 195 cases (three small plants, 24 h, seeds 31 and 32) exceed 1% in output, all on the plant that ends
at its inspection.

- In one (1.0%), the scored interval begins 10 minutes after the outage, while the sink is still
  offsetting jobs. The correction itself counts as the error; the final total is within a few jobs.
- In two (1.1%), the last counter counts inspections, and the model samples which of them are rework. Counters
  alone do not determine that. With levels they do, but a level corrects the content and not the jobs.
