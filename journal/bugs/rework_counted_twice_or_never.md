# One failure sent two parts to repair, or counted as a pass

Scripts: `late_verdict_strands_bodies_in_repair`, `repair_reader_fills_repair_queue`, `repair_reader_hides_rework`, `short_repair_inflates_rework_estimate`.

**Found by.** An independent model-run test with faultless sensors. 34 bodies were present for 3, and the estimated `rework_rate` was 0.007 or 0.155 for 0.103.

**Cause.** Four rules put a body into repair without knowing of each other: a verdict, a pull, a relocation or adoption by the repair reader, and an overtaking at the next reader.
Relocations and adoptions bypassed the inspection, so they neither counted as failures nor consumed a pending verdict.

**Fix.** Parts enter a repair branch by the rework link.

- A reader in the branch pulls a part through the inspection and exchanges the IDs. It relocates or adopts only if no part can be pulled.
- A part that a search sends to repair consumes a pending verdict.
- If a body returns from a short repair, the loop's reader tells the reader behind the inspection which ID it has left at that body's position. Overtaking that ID requests no rework.

**What failed.**

| Attempt | Result |
|---|---|
| A forced part without a pending verdict cancels the next one | No fewer wrong plants in the oracle, and a new one |
| A forced part cancels the next request of a reader | 0.143 for 0.103: the false request follows an exchange, not a forced part |
| The report after every repair, also a long one | 0.178 for 0.213 in `OvertakenBodiesGiveTheRepaints`: the ID's own body is then in repair |
| A push into a repair branch waits like one through a gate | A rate of nearly 0 in 11 of 11 runs of a line without a store before the sink |

**Tests.** `ReaderOfTheRepairStationGivesTheReworkRate`, `VerdictAndSightingSendOnePartToRepair` and `BodyThatReturnsFromAShortRepairCountsOnce` of `TrackedLineTest`.

**Cost.** The pulled part skips the rest of its inspection, and may pass a gate before its reading.
