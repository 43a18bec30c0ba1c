# Waiting for a neighbor that a change had slowed was estimated as cycle time

- **Found by** the model-run test of known leftovers: a station of 60 s got 90 s, and its forecast 960 jobs for 1,440.
- **Cause.** A counter judged the objects around its line by the plant file.
- **Fix.** An object whose time, capacity or removal changes sends its values to the next two counters on each path, within 512 objects.
  A survey discards the counts that a neighbor slower than the file explains, and keeps the earlier ones. When a neighbor
  that explained the pace becomes faster, the counts until then are discarded.
- **Tests.** `ConfoundersTest.PaceOfANeighborThatAChangeSlowsIsNoCycleTime` and `CycleTimeIsLearnedOnceANeighborIsFaster`. Both failed before.
  Removals, capacities and edits have no test of their own.
- **Cost.** A search and some messages for each change; record kind 82 in model version 4. Speed was not measured.
- **Rejected.** Surveying the neighbors would send up to 512 messages without delay for every 64 jobs.
- **Left.** A neighbor's `mtbf` and `mttr` are still those of the plant file.
- **Fixed since.** They follow changes; see [outside_causes_distort_estimates](outside_causes_distort_estimates.md).
