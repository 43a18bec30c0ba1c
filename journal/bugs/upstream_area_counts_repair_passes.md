# An upstream area counted a repaired body again

- **Found by** the model-run test of known leftovers. An area had more jobs than bodies had entered.
- **Cause.** Only an area's own trips to a repair were left out of its jobs.
- **Fix.** A part that fails an inspection whose repair leads back across area borders has a `loop_depth` until it passes. Its exits on that way are subtracted.
- **Rejected.** `is_reworked` is cleared by an inspection inside the loop. Subtracting a job when the body returns would give short intervals negative counts.
- **Failed attempt.** Marking only the main flow missed exits from an inner repair branch: 230 jobs for 200 bodies.
- **Test.** `LoopKpisTest.UpstreamAreasCountARepairedBodyOnce`.
- **Cost.** One bit test at each area border. Not measured. Earlier history has no such records and keeps its KPIs.
- **Left.** A loop through a split counts each pass.
- **Expected failure.** `model/split_loop_repeats_jobs.py`: 143 jobs for 100 bodies.
- **Considered, not built.** A split's return link could count as a rework link. In a loop with two exits, nothing tells which link returns,
  and the wrong one omits bodies that do leave. It would also change which objects are in the main flow, and so the yields of such plants.
