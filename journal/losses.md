# Losses by cause

A planner asks which stops caused a shift's starving and blocking. Only the last option was built.

| Option | Assessment |
|---|---|
| Parts and credits carry a cause | Every plant pays in every hand-off, and stored history has no answer |
| Follow the wait-for graph at each instant | Charges a gap that has passed a long conveyor to whatever runs upstream when it arrives |
| Trace each late part backwards | Exact, but needs every hand-off instead of the stations' statuses |
| Propagate a cause as a function of time, delayed by each object's process time | Chosen |

A station that waits for L seconds has started its last job one cycle before the wait. The first L seconds from then are what delayed its predecessor: that one's own wait, and then its stop or
longer cycle. So looking back by one's own process time charges the third of five unbuffered stations exactly 600 s at each of the others, and likewise behind a conveyor of 20 minutes.

Each object has one such function for each direction, computed from those of its neighbors in flow order. That is linear in the status changes, while a search from each waiting station is quadratic in a stopped plant.
Blocking is computed before and after starving, because each can cause the other. The functions look only backwards, so the history is read in windows of about 200,000 changes.

| Plant, on one node of a busy machine; two reads | Interval | Time | Memory of the node afterwards |
|---|---|---|---|
| Car plant, without readings | 8 h | 0.08 s, 0.11 s | 133 MiB |
| Reference plant, history of a catch-up | 2 h | 31.7 s, 31.0 s | 516 MiB |

The nodes that store the history decode it, so a cluster divides that part. That was not measured.

## A difference of 2 ms from the KPIs

One trial of six found the waits 2 ms above the KPIs' shares. `WaitsEqualTheKpisOfRandomPlants` compared both for each station of 400 random plants, half of them with random readings and changes.
The waits equal the stations' own counters to the nanosecond. The KPIs round each counter down to milliseconds at both ends of an interval, and divide by the sum of six such differences.
So the shares have the error, and the losses are exact. Microseconds would overflow the sum of a large plant's counters within its limits, and change the answers for stored history.
