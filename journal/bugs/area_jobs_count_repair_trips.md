# A trip to a repair in another area counted as a job

- **Found by:** the model-run test of the plant model.
- **How it showed:** Paint had 2,993 jobs from 2,400 bodies.
- **Cause:** Every hand-off across the border counted.
- **Fix:** Links of a repair branch that returns to the area do not count. Earlier history keeps its rule.
- **Test:** `AreaKpiTest.BodyThatIsRepairedInAnotherAreaIsOneJob`. It failed before the fix.
- **Cost:** One traversal of each repair branch when a plant is loaded. Speed not measured.
- **Rejected or left:** An upstream area that a loop passes again still counts each pass.
- **Fixed since.** An upstream area counts a repaired body once; see [upstream_area_counts_repair_passes](upstream_area_counts_repair_passes.md).
