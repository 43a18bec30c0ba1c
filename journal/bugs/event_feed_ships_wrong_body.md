# The event feed shipped the wrong body when a reader was ahead of the model

- **Found by** an independent model-run test. Five of six real IDs never departed in the feed, and got false `replaced_id` corrections.
- **Cause.** A sighting ships one body and renames the next in one instant. Both IDs disappear, and the one in the earlier object took the only exit.
- **Fix.** A part takes an exit only if one remains after the parts that were further along its path.
- **Not chosen.** Sorting all removals by their distance, which would renumber the events of instants that were right, and so move stored cursors.
- **Test.** `FeedEventTest.RenamedPartDoesNotOvertakeTheOneThatShips`.
- **What failed.** A further independent model-run test saw `entered` events without a part or a departure. A part also yielded to those that left on its way, as into an assembly, and then got no exit:
  in 236 instants of 1,500 random plants. A part that has yielded now takes an exit that remains. `ConsumerOfRandomPlantsHasTheStateAfterEachInstant` checks that.
