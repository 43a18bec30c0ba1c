# An inventory lost a job for each body that a repair loop had exchanged

- **Found by** classifying the failures of `InventoryPropertyTest` on 2,016 fresh runs: seeds 1000 to 1083, four origins of IDs and six incidents. The output differed from the truth in 224.

| Cause | Fix | Wrong output | Any figure off by over one |
|---|---|---|---|
| | Before | 224 | 203 |
| The model had sent A to repair and shipped B, and the plant the reverse. The inventory revoked B's job, and withdrew A. | An omitted body that has failed an inspection takes the shipment of a recalled one | 195 | 192 |
| A pull through a transfer overtook the parts in transit. The reader later took that ID for a lost read, and added a job. | The IDs in transit move up by one part | 189 | 184 |
| A push before a full transfer sent passed parts to repair | That contradicts a `verdict` sensor, so it is the last resort | 185 | 181 |
| A verdict that came a second after the modeled end of its job failed the next part | The part also waits without a gate, after a punctual pass. Undone; see below. | 170 | 164 |
| An inventory of a transfer revoked credits, which took two travel times to return. The counter behind it adopted parts. | Credits within the capacity are only withheld | 149 | 147 |

- **Result** of the final code, on seeds 5000 to 5083, which no step had used: the output differs in 177 of 2,016 runs instead of 252, and some figure is off by over one in 156 instead of 187, of which none is new.
  158 of the 177 list their output as `undetermined`, with bounds that contain the truth. Two of the other 19 are off by over one job. In 551 runs an ID reaches the sink twice, in 534 of them with a stop or an outage.
  Of the 1,080 runs of seeds 0 to 59, 116 fail instead of 128, or 21 instead of 36 with an inventory at the start. Of 4,032 runs of seeds 2000 to 2167, 74 are repaired, and seed 2108 newly fails by two jobs.
  The [oracle of repair loops](repair_loop_adopts_and_withdraws_bodies.md) still has 37 of 600. Those have reads in a loop whose repairs nothing reports, or unreported scrap, among others; nothing was tried for them.
- **What is left.** 128 of the 149 follow a first inventory of generated parts, which [cannot tell](first_inventory_changes_jobs.md) an error of the flow from the initial contents. The sinks' `job_count` is now `undetermined`
  for an interval with an inventory whose difference no flow explains, unless a gate counts the bodies behind it.
- **An ID that reaches the sink twice** cannot be avoided. Nearly all of those runs have a stop or an outage while no reader works at the sink. (a) The last conveyor stands still, and (b) it runs empty, give the same readings. The later evidence revokes the job.
- **Failed.** Matching every omitted body with a recalled one made four outputs wrong. It would also ship the orders that a twin has started during a stop. Making pulls respect verdicts broke five runs.
- **Undone.** An independent model-run test showed that the wait for a verdict cost a bottleneck inspection 0.2 to 4% of its output, and 40% with a polled verdict. No release has it.
  Of 4,032 other runs, 290 failed with the wait and 308 without. Waiting only after an idle time gave 304, and still cost up to 0.2%. `PassesDoNotSlowAnInspectionWithoutAGate` guards against it.
- **Tests.** `OmittedBodyFromARepairTakesTheJobOfARecalledOne`, `PulledPartTakesTheFirstIdInTransit`, `FullTransferPushesNoPassedPartToRepair`,
  `ReplacedContentsOfATransferDoNotBlockItsSender` and `OutputIsUndeterminedIfNoFlowExplainsTheContents`. The expected failure for outages has seed 1077, since 12 passes.
- **Cost.** Model version 6. With all changes since 436a7b59, the sequential engine runs the reference plant at 5.3 million events a second (5.2 to 6.2) instead of 5.8 (5.6 to 6.7), and 16 threads at 54 instead of 55; three alternating runs.
  Each participant of a census has two more events. Without verdict sensors the failed parts are sampled, and the first fix made 3 of 1,800 runs with orders fail, for 21 that it repaired.
