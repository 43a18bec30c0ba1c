# An area lost jobs after an edit added an outer repair loop

- **Found by** the model-run test of the operator's tools. The fix of [nested loops](nested_repair_loops_count_twice.md) caused it; no release has it.
- **Symptom.** An area had 24 jobs for 40 shipped bodies. The other 16 were in repair during the edit.
- **Cause.** The edit renumbered the loops, but the bodies kept their `loop_depth`. Their own inspection no longer cleared it, so their next exits counted as repeated.
- **Fix.** The migration gives a body the new depth of the nearest inspection that had its former depth.
- **Test.** `LoopDepthTest.AreasCountABodyOnceAfterAnEditOfTheOuterLoop`.
- **Cost.** In an edit, one search of the loop for each object with such bodies; not measured.
- **Left.** If an edit changes a body's own loop, that body can still count twice or not at all in an area. [Moved borders](moved_border_miscounts_area_jobs.md) are corrected.
