# PLC restarts, outages and clock offsets

The figures come from small serial lines with exact schedules; `src/plant/tracking` has them as tests.

## The counter

| Input | Version 2 | Version 3 | The rule that fixes it |
|---|---|---|---|
| 12,480, then 0, then 12,480, after 32 idle hours | 12,961 jobs | 480 | The sample before a discontinuity is kept until the next change |
| 240, then 0 after a pause | 256 | 240 | A fall to 0 is no wrap without `max` |

The kept sample serves falls and upward spikes alike. It includes the debt that the discontinuity wrote off: a
restart follows bad quality, during which the model has ended jobs that the restored count reports again. It is
dropped at the next change, because a shift counter that is sampled rarely would otherwise lose the sample that
reaches the last shift's total.

The bound on an increase needs the time of the previous sample, but unchanged polls did not write the state.
They now do once in two cycles, so a producing station has no more writes than before.

Two older special cases were switched off to see whether the new rules replace them. Without the write-off of a
rare counter's baseline error, the bodies in the right area fell from 93% to 58% (car plant, a sparse counter on every
station, three seeds of 24 h), so it stays. So does the allowance for the initial job: without it, polled counters on every
station put 65% of the bodies in the right object instead of 78% (six seeds of 12 h).

## An outage during a stop

While all tags are bad, the model runs and its source supplies parts without IDs. Debt alone corrects
the flows, which suffices with counters only. With a source reader, the invented parts stayed or became scrap.

| Outage of a line with 62 bodies; 478 true jobs | Result |
|---|---|
| 20 min, version 2 | 22 scrapped, or 84 present |
| 20 min; the source withdraws its parts by serial number, and counters write them off | Exact |
| 3 h, the same | 681 jobs, 2 present |
| 3 h; a reader keeps 1,024 passages of real IDs, not 32 | 620 jobs, 62 present |
| 3 h; the sink offsets the invented parts that shipped | Exact |

Only the source and the first counter send withdrawals. If each counter withdrew its own debt, each would pick
other parts, and all sections would end up short.

A first attempt raised the reader's limit only while it was released, and changed nothing. The likely cause: once the list is over
its limit, each passage evicts the ID that is expected next, whose sighting then causes another passage.

Not corrected, when the line keeps running while all tags are bad. After 2 h, a model that is 20% faster has shipped
13 jobs too many, and readers continue from there. With only a source reader and a final counter, nothing tells how
many bodies entered, and 5 to 15 too many remain. [reader-sequences.md](reader-sequences.md) has the later work on the jobs.

## Clock offsets

A reader 50 ms ahead of the counter behind it pushed passed bodies into repair (yield 0.973 instead of 1). A search
that would force a gate or a side branch now repeats after 1/16, 1/4 and all of the tolerance. The wait is shared by
all pending evidence; a wait for each part would limit a gate to one part in 2 s. Waiting before every escalation
was too much: it delayed the move of a known body from a wrongly guessed branch, which no reading can change.
On the car plant with exact clocks, the share of bodies in the right area changes by at most 0.1 points.

A verdict 1 s after its count scrapped the next body. Following the body downstream was rejected, since it may have
shipped and totals only rise. So the finished part waits instead, only at a gate, where that cannot lower the output.
Assigning a verdict to the first job without one was rejected too: one extra verdict at the start shifts all later
ones. Time alone decides.
