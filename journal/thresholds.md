# Thresholds

A planner asks when a buffer first runs dry. Only the last option was built.

| Option | Assessment |
|---|---|
| Read the count at each sample time | Resolves 15 minutes of an 8 h run, and misses short crossings |
| Check in every hand-off | Every plant pays |
| Mark the object as revised, which selects the general handler | Copies its definition for each event, and disables relabeling in differential runs |
| A flag in the word that the specialized handlers test anyway | Chosen: only the objects with thresholds leave those handlers |

A threshold is a reading at the fork, so every engine treats it as any other change. Those of the plant file are fork readings, and therefore also in shared baselines and the
rolling forecast. Those of a request apply only to its own runs, which keeps the baselines shared.

A crossing is tentative until its instant ends. Otherwise a part that arrives as the last one leaves would make the result depend on the order of simultaneous events.

20 parts, with one arriving every 90 s and one leaving every 60 s, last 3,600 s as a fluid, and 3,480 s in whole parts. The first version of that test gave the station an initial part,
whose random progress moved the first departure to 0.4 s and the crossing to 3,300 s.
