# An oracle for sensor tracking

**Problem.** Each new rule of tracking repaired one layout, and three of them broke another. The property tests had no edits, no outages and few repair loops.

**Decision.** `src/model/revision/tracked_line.h` draws a line with or without a repaint loop, and any readers, counters, levels and verdicts. The twin follows 16 hours of a ground truth with
another seed and cycle times that vary by 3%. It compares the output, the contents, `entered`, the estimated rework rate and the first-pass yield. A fix stays only if fewer plants are wrong.

| Sensors | Runs | Wrong before | Wrong after |
|---|---|---|---|
| Faultless | 600 | 167 | 52 |
| 40 minutes of bad quality | 200 | 5 | 1 |
| One gate silent for 40 minutes | 200 | 16 | 3 |
| An edit replaces a gate in an outage | 200 | 27 | 2 |
| Changes remove and restore it | 200 | 27 | 2 |

The runs with faults share their plants. After the first column was measured, the oracle stopped requiring a queue behind a source's outage that no later reader reveals; that excuses two of the 16.
No plant is wrong that was right in all its runs before. Seeds 144 and 164 were wrong only with a silent gate, and now also lack 9 to 16 bodies after other faults.
A run takes about 0.15 s, so CI has only seeds that were wrong.

**Not solved** by those fixes; [two later ones](bugs/repair_loop_adopts_and_withdraws_bodies.md) take the 52 to 37.

| Error | Faultless plants | Example seed | Cause |
|---|---|---|---|
| `entered` is 1 to 11% too high | 43 | 266 | Mostly, a counter has shipped a body that is in repair. The loop's reader adopts it, and the surplus is withdrawn later. |
| `present` is off by over 8 | 8 | 313 | Not examined. Most have a counter behind the loop, and no reader there. |
| The estimated `rework_rate` is too low | 4 | 241 | None has a reader at the source, so bodies get their IDs within the loop. |

Outside the oracle's layouts: without a store between the inspection and a sink whose reader is late, pushes send parts to repair, and the estimate is twice the truth in 5 of 11 runs.
