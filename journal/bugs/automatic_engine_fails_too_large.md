# The number of nodes decided whether a what-if failed

**Found by.** The model-run test of the fixes for what-ifs and requests. A what-if ended as `too_large` with the engine
`auto`, and as `done` on two workers.

**Cause.** The scheduler chose the nodes by the number of objects, and a run that outgrew them failed its scenario.

**Fix.** Such a run starts again on twice as many nodes, up to all, unless the request fixes their number. The forecast
does not.

**Test.** `test_run_that_outgrows_one_node_continues_on_several`.

**Cost.** A run that fits nowhere fails after several attempts instead of one; not measured.

**First attempt.** It made a node of `large_capacity_exceeds_memory` grow by 294 MiB, because a worker's measured memory
omitted its speculation budget. With the engine `time_warp`, that script already had 267 MiB. Counting the budget
left 248 to 268 MiB, so a worker also counts six times its state instead of five.
