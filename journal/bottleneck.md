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
