# Beyond 16 areas in a loop, an area counted a body at each exit

- **Found by** an independent model-run test of the known issues.
- **Symptom.** Of 20 parallel booths in a repair loop, each in its own area, five had 13 to 25% too many jobs.
- **Cause.** A body carries [16 bits](../first-exit.md) for the areas that it has left, and parallel areas need one each. An area without a bit counted every exit.
- **Fix.** The exits of such an area record the IDs of the bodies that have left it, until those leave the loop or the plant.
- **Found by a test of the fix.** A body that got its real ID between two exits counted twice. A rename now changes the records; see `AreaWithoutAnExitMarkRecognizesARenamedBody`.
- **Rejected.** More bits: an event has room for one more, which only moves the limit. Refusing the plant: a running one could no longer be edited.
- **Tests.** `LoopKpisTest.EachOf24ParallelAreasCountsABodyOnce` and `test_each_of_20_looped_areas_counts_a_body_once`.
- **Cost.** Model version 6. Only in such a plant: one event for each body and each exit without a bit, and what-ifs cannot reuse a baseline's tile for parts with other IDs. Not measured.
- **Left.** In those areas, a body counts again if it had left before the upgrade, or if 4,096 later bodies are in the loop.
