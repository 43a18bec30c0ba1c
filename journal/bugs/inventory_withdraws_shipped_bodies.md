# Each true inventory lost the jobs of bodies that had shipped earlier than in the model

- **Found by** an independent model-run test.
- **Symptom.** With a source's reader, a counter and nine true inventories, 60 bodies were 44 jobs. Without the reader or the inventories they were 60.
- **Cause.** [An earlier fix](first_inventory_changes_jobs.md) gave an omitted real ID no job, because its return would have been a second one.
- **Fix.** It counts like a generated one. Its ID follows the correction, and its home object records where that has ended, so a return revokes the jobs up to there.
  A correction that ends before a gate or the sink makes the output `undetermined`.
- **A regression,** found by another such test: a reader took the returning body for a reused tag, so it stayed shipped and was a second job. The record now says that the shipment is inferred. A sighting then recalls it from the sink,
  and adopts the body (`SightingRevokesTheJobOfAnOmittedBody`). Only the sink's job is revoked, so areas in between count that body again.
- **Test.** `InventoryTest.OnlyALaterInventoryCorrectsTheJobsBehindACounter` now expects the job of the omitted body, and still the same total after its return.
- **Cost.** Model version 6. A body that is taken off the line needs `remove` before an inventory omits it. Each such ID costs an event for each object on its way.
