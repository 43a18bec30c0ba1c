# The event feed merged two bodies, and omitted the IDs that a sink's reader had sighted

**Found by** an independent model-run test, which compared the feed with `GET /v1/parts/ID`. 436a7b59 has both bugs.

| Symptom | Cause | Fix | Test in `FeedEventTest` |
|---|---|---|---|
| An inventory withdrew VIN2 and adopted VIN3, and the feed said that VIN2 *is* VIN3 | Each leftover pair of a removal and an addition was a rename | An object that records `manual_correction` in that instant renames nothing | `InventoryExchangesPartsExceptInEarlierHistory` |
| With a reader on the sink, only generated IDs shipped, or another body's | The sink names and ships a part in one instant, so no state holds the ID | The departure record at the ID's home object names the exit | `ShipsTheIdsThatTheSinksReaderSights` |

**What failed.** Renaming only the exits that the states show. A body that the sink adopts has no exit, and 5 of 90 random lines still lacked 2 to 11 bodies. Such a body now enters and departs.

**Rejected.** The last ID of the sink's gate: it may belong to a sighting that still waits for its part.

**Old history.** A cursor has the index of its event within an instant, so these rules, and [the earlier one](event_feed_ships_wrong_body.md), apply from model version 6 on.

**Left.** A body that the twin has shipped before its sighting keeps its generated ID in the feed. An object that records another discrepancy later in the inventory's instant still shows a rename.

**Cost.** One pass over the departure records of each changed state that the feed reads; not measured.
