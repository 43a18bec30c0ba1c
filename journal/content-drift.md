# Errors of content that accumulate

## Problem

With faultless sensors, the twin kept shipped bodies in its stores, and forecasts were up to 10% too high.
The model sends the wrong body to repaint: it samples one, or gives a late verdict to the next. A reader then
sights the right one, which has shipped, and adopts it. Only a reader that no body can bypass withdrew the
wrong one. A level withdrew only parts without an ID, and only when its sensor reported.

## Decisions

The first three rows are the loop of `drift_test.cc` after 48 h, with polled levels. The truth is 0 bodies.
The others are `bench/tracking_drift.py`, seed 1, 264 h: the content error on day 2 and on the last day.

| Case | Before | After |
|---|---|---|
| Readers in both lanes: bodies in the bank | 40 | 2 |
| Those and one at the inspection, no verdicts: bank and store | 35 and 44 | 2 and 0 |
| A reader in one lane, with levels: store | 11 | 0 |
| `counted-line`, first readers, counters and levels | 4, 12 | 4, 4 |
| The same with a repaint loop | 25, 23 | 7, 6 |
| `inspection` with a repaint loop, readers, counters and levels | 29, 31 | 5, 5 |

**A lane's reader withdraws one overtaken body for each that it has adopted.** That alone gives the first two
rows, which were measured with a wait of 30 sightings. It now waits for 5, as a lane sees only some bodies.

**A level withdraws the oldest bodies if it cannot push them on.** A later sighting adopts such a body again.
With a tolerance of one body everywhere, `counted-line` with readers and levels withdrew 2,276 parts instead
of 519. So the tolerance is four before a reader, which gives 844.

**A timer finds a mismatch while the sensor is silent.** Correcting every such mismatch raised the error of
the work in progress from 5.3% to 6.4% with counters and levels. Twice the tolerance gave 6.7%. So without
readers, a stopped line's mismatch is only reported.

## Smaller rules

- **Falls of a counter.** "The reading that adds the fewest jobs" cannot be the whole rule, because a reset
  always adds fewer than a wrap. A wrap wins if the time on shift supports it.
- **Resent bits.** An event lacks a good value's original time, so comparing times failed. A resent 1 undoes only a resent 0.
- **Frozen counters.** Each adoption is reported to all preceding counters. The property test then failed,
  since it did not count finished jobs whose parts were withdrawn as duplicates. Reporting only to counters
  that are two cycles late did not avoid that, and left 4 surplus parts.
- **Conflicting IDs.** A claim and its lookup are charged like searches. With 1,000 conflicting IDs a second on
  8 nodes, the lag stayed at 1.1 s. A lookup alone is free, or every reader would be limited to 20 bodies a second.

## Not solved

- With readers and counters but no levels, a queue can lie behind counted lanes instead of before them: errors
  of 81 and 102 on `counted-line` with a repaint loop. A lane's counter that skips a count when its body
  would be far too early gave 81 and 85, and wrote off more than the property test allows. It was not kept.
  [Saturated lines](saturated-lines.md) solved that case.
- With a reader in only one lane and no level, the bank still held 26 to 31 bodies.
- A sink's reader is over 3 jobs off in 12 of the random plants, in both directions. In some of them gates
  count every arriving part, so the layout does not tell a lost read from a surplus.

## Contents after the backtest

The mean content error of days 2 to 15 in percent, with readers and counters, for paint-shop-1 (seed 1000), -5 and -6 (seed 7000):

| Step | Error | Bias, % |
|---|---|---|
| Before | 30, 34, 13 | 1.21, 1.08, 3.33 |
| A repaint is requested again | 15, 17, 5 | 0.35, -0.05, -0.20 |
| Pushes respect `reserve_exit`, and take back skipped counts | 1.5, 6, 4 | 0.44, -0.12, 0.76 |

**The part that goes to repair for an overtaken body can be repainted itself.** It is then never sighted, and the body stayed before the reader until it was withdrawn, or with
readers alone shipped unread. That lost the square of the rework rate: the estimate was 9.2% for 11%, and one plant shipped 100 jobs too many. The next reader adopted each such body behind the
counted lanes, which kept moving the queue there. The reader now repeats the request, and learns of lost reads from the previous reader.

**The twin's ovens held too much.** Pushes ignored the exit reservation, so 27 bodies fitted where the plant has 14, and overflows never located the queue.

**Adoptions were a ratchet.** With counters alone, `skid-loading` adopted 33 parts in 15 days while others waited in the store before it, whenever its sampled jobs were late.
It now adopts none then. That ratchet had by chance filled a store that really is full, in car-repaint: the error with counters rose from 7 to 14%, and stays constant.

**A queue that does not grow during a stop is not there.** Without the ratchet, 17 adopted bodies stayed before `sanding` in car-repaint with readers and counters, and its `mtbf` was a tenth
of the modeled one. No line before it is saturated, because the skids set the flow. With this evidence the error fell from 12.7 to 7.8%.

**Failed.** With counters alone, the store in a repaint loop still adopts parts that the model has failed to send to repair. Pulls without a time limit in the repair branch changed the error from 15.8 to 15.0% in one plant,
and from 12.8 to 14.8% in another.

**[Solved later](bugs/queue_moves_before_counted_lanes.md).** In paint-shop-1 with readers and counters and seed 9000, the error rises from 5 to 28% by day 3. `booth-c` overflows and skips 18 counts, while the other lanes run empty.
The twin's merge probably takes equal turns where the plant's serves the oldest body. Only the full lane could take those counts back.

**Not built.** Filling a section whose line seems blocked would remove most of the error with counters alone. A line that is slower than its model gives the same counts, and nothing would withdraw the parts again.

## A further attempt on repaint loops and final repair loops

**With counters alone, the store in a repaint loop still gains parts.** In paint-shop-2 with seed 1000, the twin had sent too few parts to repair, so 13 to 18 waited before `wax`, where the plant had none. When the store then ran empty,
the booths and `polish` adopted 15 parts within four hours. A pull through the repair branch without a time limit, only while the inspection has no space behind it, should have moved that queue instead.
It did not: the mean errors of four seeds stayed at 13.2% in paint-shop-2, and went from 35.0 to 35.2% in paint-shop-1. It was not kept. These contents are listed as `undetermined`.

**Outputs behind repair loops.** Of 1,200 random plants, eight are over 9 jobs off. Seven list their output as `undetermined`, with bounds that contain the truth.
Seed 575 does not, and lacks 11 of 946 jobs, which are still in the twin. It has a counter in a loop without verdicts, before a loop with them. We guessed that pulls overrule those verdicts, but making that
as costly as contradicting a gate left the error at 11.
