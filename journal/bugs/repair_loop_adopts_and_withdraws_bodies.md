# In a repair loop, bodies entered twice or were withdrawn

- **Found by** the [oracle of sensor tracking](../tracking-oracle.md): 61 of its 1,400 runs were wrong, 52 of them with faultless sensors.

| Symptom | Cause | Fix | Wrong runs |
|---|---|---|---|
| `entered` was up to 11% too high, with verdicts or a gate in the repair branch | The model had sent the next part to repair, and shipped the failed body. The loop's reader adopted that again, and withdrew the other part later. | The returning body takes the part in repair | 51 |
| `present` was 6 for 27 | The model's loop was too fast, so the queue moved into the store behind it, whose level withdrew real bodies | That store admits no part while it has more than its level | 42 |

- **Result.** No run fails that passed before. 37 of the 42 have faultless sensors. Of 2,000 fresh lines with faultless sensors, 174 were wrong and 129 are; one of those is new, with `entered` 11 too high.
  None has an output that is off by over 4.
- **Failed.** The first fix in loops without such reports made four new runs fail. Adopting no parts for a small deficit of a level between readers repaired one run, and was dropped.
- **Tests.** `BodyFromAReportedRepairTakesThePartInRepair` and `LevelBehindALoopKeepsTheQueueBeforeIt`. The expected failure for `entered` now has seed 566, since 266 passes.
- **Cost.** Model version 6.
- **Left.** Where nothing reports repairs, the model samples them, so a reader in the loop adopts the bodies of the true ones. Likewise, a sink's reader adopts bodies that the model has scrapped without a verdict.
  Seed 144 still lacks 10 bodies after three kinds of fault, and seed 164 passes.
