# An inventory left the jobs of areas wrong

- **Found by** `InventoryPropertyTest`: 286 of [1,080 random plants](../inventory-accounting.md#results) were off by over one body, some by over 100.
- **Causes and fixes,** in the order in which they were measured:

| Cause | Fix | Wrong plants |
|---|---|---|
| A returning reader revoked parts that an inventory had withdrawn, and could not withdraw parts in a transfer | The gains absorb its withdrawal, which also takes parts in transit | 235 |
| A counter's correction did not reach the next reader's balance, which repeated it | It does | 224 |
| Replacing generated parts kept their jobs | A settled counter collects the gains behind it | 147 |
| That ignored repair branches, withdrawn parts that had counted at their exit to a repair, and the exit marks of parts in transit | It has all three | 128 |
| A move into or out of a loop of areas counted by the order of its links, and a recalled shipment cancelled a repeated exit | One comparison of before and after for each area | 111 |
| A counter in a loop took repeated passes for bodies | It writes off what the gain before it does not confirm | 79 |
| An inspection's counter never settled after an outage, since its readings take another path | It settles | 70 |
| A counter adopted "initial" parts after its whole section was listed. A loop's counter overrode readers. | Neither does | 36 |

- **Result.** The third fix was [wrong for a first inventory](first_inventory_changes_jobs.md), and no longer applies to it. So 128 plants fail, or 36 if those without other IDs get an inventory at the start.
  None fails that passed before. With 240 seeds instead of 60, 1,114 of 4,320 failed before and 521 now; four of those are new, by two jobs each.
- **On 2,000 fresh plants** of all four origins of IDs, sampled each minute, no ID was in two places. The output differed from the truth in 250, by over one job in 137, of which 105 had a first inventory of generated parts.
  In 568, an ID reached the sink twice: the model had shipped it without evidence, and a sighting or an inventory recalled it.
- **Failed.** Clearing an inspection's pending verdicts and a reader's overtaken bodies changed no result. Writing off every debt in a loop lost jobs in four plants that had passed.
  Letting a loop's counter skip the gains of the other counters there made 150 of 4,320 fail instead of 146.
- **Tests.** `JobsEqualTheTruthAfterGeneratedPartsAreReplaced`, `ReturningReaderCorrectsNoListedPartAgain` and `JobsEqualTheTruthInPlantsWithRepairLoops`.
- **Cost.** Model version 6. An inventory takes one more event and 32 bytes for each listed object, and loading a plant one more search for its loops; not measured.
  If a repeated inventory finds more bodies behind the last counter than the model has, the output pauses until later jobs have made up for them, as it does with known IDs.
- **Expected failure.** `JobsEqualTheTruthAfterUnreadBodiesOrFirstInventory`. With an inventory at the start, the largest error is 6 bodies.
