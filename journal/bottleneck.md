# Which station is the bottleneck

`bottleneck` should name the station whose speed-up gains most. Model version 4 named the one that was active longest.
So it never named a station with fewer shifts, and it favored the first lane of a `first_free` split.

| Rule | Result |
|---|---|
| Active time | Wrong if a large store follows a station with fewer shifts |
| Active share of the time on shift | Wrong without that store: a slower station on 24 h waits for 8 h, and looks idle. Not built. |
| Mean active period | Needs a counter in every change of activity. Not built. |
| Active share of the usable time | Chosen. A pause of another calendar is usable for as long as the slots in between last. |

The lanes of a split can run on different nodes, so a what-if pools their loads when it completes a run.
Live changes of calendars and capacities do not change the pauses that are subtracted.

## Against paired runs

Each station of a random plant with three shops was made 5% faster for 200 days. The table counts the plants in which the
named station has at least 90% of the best gain.

| Plants | Active time | Load |
|---|---|---|
| One calendar | 30 of 30 | 30 |
| Different calendars, small stores | 25 of 30 | 30 |
| Large stores | 8 of 20 | 19 |
| Mixed stores | 16 of 20 | 19 |
| Parallel stations | 16 of 20 | 16 |

**Both rules failed on the balanced `examples/car-plant.json`.** Its booths have the highest load, 0.911 against 0.902
for `framing-5`, but stores decouple them. In 30 days `booth-a-1` gains nothing, and `framing-5` about 75 jobs (0.2%).
With framing on two shifts, the load names `roof-2`, which gains 15 jobs against 116.

## Waiting in both directions

A station in a tightly coupled line is starved and blocked about equally, by its own line. One that only follows a
constraint elsewhere waits in one direction. So the load now includes the lesser of the two times.

The car plant then names `framing-5` on 4 of 4 seeds over 30 days. Over 7 days one seed names `underbody-6`, the second
best by gain. Over the first 8 h the failures of that shift decide, and both rules name the same other stations.

Other random plants, with nine stations within 20% of each other and 100 days for each paired run, give a draw:

| Plants with at least 90% of the best gain, of 30 | Without the lesser wait | With it |
|---|---|---|
| One calendar | 24 | 22 |
| Different calendars, small stores | 26 | 28 |
| Large stores | 25 | 26 |
| Mixed stores | 27 | 29 |
| Parallel stations | 29 | 27 |

## Candidates

Those plants were too easy. `RandomShops` adds unbuffered lines, random cycles and long repairs, and there the highest load was right in half of the plants even over 30 days.
No figure of an interval can settle the close cases, so the answer lists the stations that it does not separate. The constants come from the seeds 0 to 199.

| Tolerance of the leader's load | Has a right station over 1 h, 8 h and 30 days | Verdict |
|---|---|---|
| A constant | | Needs 43%, 19% and 10% for 95% of the answers |
| 5% + 1 / √jobs + half of the downtime | 94%, 96%, 93% | 89.5% over 30 days on the seeds 1000 to 1199 |
| The same with 8% | 95%, 97%, 98% | Chosen. Adds about one candidate. |

A limit of 20 names left out `framing-5` in the first shift of the car plant, where 68 to 104 of 124 stations are candidates. The plant now lists 200.
A what-if records the loads for its window and extension only. Before, it derived a cumulative bottleneck at every sample, and used two.

## Following the waits

The load fails where a station beside a store is always busy, while a coupled line behind that store sets the output. In one plant the named station gained 70 jobs, and the best 1,462.
The chain of jobs that determines the output moves downstream where a station is blocked, and upstream where one is starved. As a random walk, its time at two neighbors
has the ratio of the first's blocked share to the second's starved share. The product of those ratios along the flow, times a power of the working share, orders the candidates.

| Order, on the seeds 0 to 199 | Right over 8 h, 30 days | Share of the best gain |
|---|---|---|
| Load | 48%, 55% | 66%, 73% |
| Load with half of the lesser wait and of the downtime | 51%, 59% | 67%, 73% |
| The product of the ratios alone | 52%, 63% | 70%, 80% |
| Times the working share to the power of 10; chosen | 59%, 70% | 75%, 84% |

Powers from 5 to 20, and floors of the shares from 0.3% to 10%, differ by three points at most. On the seeds 1000 to 1199, the order raises the right answers from 41.5% to 57.5% over 8 h,
and from 48% to 69.5% over 30 days. [Plant validation](../docs/plant-validation.md#bottlenecks) has all figures.

The car plant set no constant. In 30 days `framing-5` gains 92 jobs there, and `respot-a-5` 57. Over 8 h or 24 h, the load named one of the two in 1 of 6 intervals, and a prototype of this order in 5.
Over 30 days both name `framing-5`.

An area keeps the order of the loads. Far from the constraint, the product would name the station that is nearest to it, however fast that is. So does the series of a what-if, since the product needs all stations on one node.

## The critical path

A prototype recorded every change of activity, and walked back from the last station's state at the end of the interval. It stays at a station that works, is down or is off shift.
From a wait it moves to the station whose job ended that wait. A station's score is its working time on that path. It is not in the repository.

These are the seeds 1000 to 1399, with three runs of each plant. The rules were chosen on the seeds 0 to 399. A cell has the share of the answers that name a station, and the share of those that are right.

| Rule | 1 h | 8 h | 1 day | 7 days | 30 days |
|---|---|---|---|---|---|
| The first candidate | 100; 47 | 100; 58 | 100; 65 | 100; 67 | 100; 69 |
| The longest time on the path | 100; 49 | 100; 70 | 100; 80 | 100; 87 | 100; 88 |
| Only if that is twice the second | 54; 52 | 45; 75 | 42; 87 | 38; 97 | 38; 98 |
| The first candidate, if decided; chosen | 0.2; 100 | 2.4; 93 | 4.0; 100 | 9.5; 98 | 12; 99 |

The path is clearly better than the order by waits, but no interval reaches nine of ten. With a margin it does from a week on, and would then name three to four times as many plants.
That needs the whole plant's changes of activity for the interval, read backwards, where a KPI query reads two states. We did not build it.

## Naming a station

`bottleneck` is now null unless the first candidate is *decided*:

- Its tolerance is below 0.3. Over one hour, half of the sole candidates were wrong, and most had worked for 15 to 40 cycles beside one long stop.
- It is the only candidate, or the logarithm of its estimated gain exceeds every other station's by 1 + 100 / √jobs, also if downtime counts as work.
- Its starved and its blocked share are below its tolerance.

The downtime and the last rule came from a test of the first version. That named a station that only filled the store before one with an availability of 50%, since neither waited and the working
share alone decided. It also named the busiest station of a line that its source limits. `RandomShops` has neither. Counting downtime as work in the only margin fell to 87% over 30 days.

A margin over the other *candidates* stayed at about 92% however large we made it. The margin over all stations reached 95 to 97%.
With 60 in place of 100, 91% of the answers over 8 h were right, which is too close to the limit. An area names its sole candidate, or the plant's bottleneck; that was not measured.
