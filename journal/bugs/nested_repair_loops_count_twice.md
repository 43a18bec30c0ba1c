# Areas counted a body again in nested repair loops

- **Found by** the model-run test of the plant model. An area had 274 jobs for 200 bodies; 94 of 600 random lines had such an area.
- **Cause.** A part had one bit for all repair loops, so passing an inner inspection ended its repetition of the outer loop.
- **Fix.** Each loop that crosses area borders has a nesting depth, and a part keeps that of the outermost one that it has failed. Only an inspection of that depth or a lower one clears it.
- **Rejected.** Numbering from the inside gives parallel inspections different numbers, so a body that returns by another branch would never be cleared.
- **Test.** `LoopKpisTest.AreasCountABodyOnceInNestedRepairLoops`.
- **Cost.** The three bits come from `unit_count`: a body can have 2,097,151 components, also in stored history. Speed not measured.
- **Left.** Loops beyond the seventh level share one depth.
- **Fixed since.** A body has 24 bits again, and 63 loops can nest; see [loop_depth_truncates_unit_count](loop_depth_truncates_unit_count.md).
- **Expected failure.** `model/deeply_nested_loop_repeats_jobs.py`, with 64 loops.
