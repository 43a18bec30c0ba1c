# Repair crews

A planner asks which of three failed stations two mechanics should repair first. Only the last option was built.

| Option | Assessment |
|---|---|
| Lend members like carriers | A loan cannot be taken back. At the fork the live twin has already lent both members, so a what-if's priority would change nothing. |
| The crew times the repairs | Evidence, stops and forks all act on the object's own repair time |
| The object times its repair, and the crew only says whether it has a member | Chosen |

After each of its events, a crew gives its members to the first repairs by priority. That one rule covers a new priority, a lower `count`, a stop and the end of a shift.
A repair without a member has an infinite end time, so tracking and the KPIs see an ordinary failure.

Three stations with exponential `mtbf` 60 min and `mttr` 30 min are available for 10/19, 36/55 and 2/3 of the time with one, two and three members. The test allows 0.004 in 100,000 h.

Crews and their objects exchange events without delay, so they share a group of tiles. They do not constrain the partition into LPs, which one crew for the whole plant would collapse.

| `twinwarp simulate`; CPU seconds of three alternating runs on a busy machine | Without crews | A crew of 12 in each area |
|---|---|---|
| Car plant, 168 h | 1.26, 0.72, 0.81 | 0.75, 1.18, 1.19 |
| Reference plant, 2 h | 4.16, 4.07, 5.40 | 6.44, 4.26, 4.39 |

The difference is within the noise of that machine.
