# `bottleneck` named a station that waited for 8% of its time

- **Found by** an independent model-run test, on random lines with ovens, pitches and splits, which `RandomShops` lacks.
- **Symptom.** Behind the two lanes of a `percentage` split, the named station gained 0.8 jobs, and either lane 30.
- **Cause.** A named station could wait for its whole tolerance. That includes a constant 8%, which is meant for comparing loads.
- **Fix.** It may wait only for the rest: what its few jobs and its downtime explain.

| Answers that name a station; wrong ones | Before | After |
|---|---|---|
| 400 further lines of that test, over 24 h. Wrong means a gain of under 3 jobs, or under half of the best. | 108; 16 | 86; 2 |
| `RandomShops` 1000 to 1399, over 8 h and over a day | 23; 0 | 23; 0 |
| The same over 7 and 30 days | 88; 2 | 42; 2 |

- **Test.** `StationLoadTest.StationThatLanesStarveIsNotNamed`.
- **Cost.** Half of the right answers over a week or more are now null.
- **Left.** That station is still the only *candidate*. Lanes behind a split that waits for its choice have a low load, although they set the output.
