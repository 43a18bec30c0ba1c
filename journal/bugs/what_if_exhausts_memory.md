# Unlimited buffers exhausted one node after another

Scripts: `what_if_exhausts_memory`, `large_capacity_exceeds_memory`.

**Found by.** The model-run stress test and the test of what-ifs. A node grew by 987 MiB on a plant of 32 objects.

**Cause.** A run counted as 1.2 kB for each object of the live plant, whatever its state.

**Fix.** Both engines sum their states every 16 slices. `RunHost` counts five times the state beyond 600 bytes for each
object of the simulated plant. A run beyond the what-if budget fails its scenario as `too_large`; of several that exceed
it together, the newest starts again. The script's node now grows by 107 MiB. A limit on `capacity` would refuse the
many requests whose buffers never fill.

**Test.** `test_run_that_outgrows_the_memory_budget_fails`.

**Cost.** Such a what-if, or forecast, fails even if the machine has the memory. Speed: not measured.

**Expected failure.** `model/growing_what_if_fails.py`. 37eeff9 promised that only deleted history fails an accepted what-if.
