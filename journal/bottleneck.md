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
