# An inventory corrected bodies that the gates corrected too, or left their jobs

- **Found by** an independent model-run test of tracking, and one of the core.
- **Symptoms,** each after a true inventory:
  - Bodies that the twin had shipped were listed, and shipped again: 163 jobs for 150.
  - After an outage of the sink's reader, the output was 425 jobs for 443 sightings.
  - After an outage of a counter, 13 shipped bodies stayed on a conveyor for good.
  - Bodies that moved back across a border gave their area 225 jobs for 210.
  - A listed body left a counted station in the instant of the inventory, for a job that the counter had reported before.
- **Cause.** A census changed the contents, and nothing else. Jobs, debts and passages still described the former contents. Its only correction, the recall of a shipment, was
  ignored by a sink with `Section::is_counted`, which every plant without readers has by default.
- **Fix.** A moved body corrects the links and gates on its way, and the gates behind a listed object are settled. See [the design](../inventory-accounting.md).
- **Tests.** `InventoryPropertyTest`, `InventoryTest.BodyThatReturnsAfterItsShipmentIsOneJob` and `InventoryTest.EarlierCountsDoNotMoveAPlacedBody`.
- **Cost.** Model version 6. The design has the events of a census.
