# Validating what-ifs made punctual readings late

Scripts: `submission_blocks_ingest`, `what_if_validation_delays_ingest`.

**Found by.** The model-run test of what-ifs and the stress test. Readings waited over 5 s, and got `too_late`.

**Cause.** What-ifs were validated and rendered on the two threads that also parse large batches and line protocol.

**Fix.** What-ifs have two threads of their own, `ApiContext::scenario_workers`.

**Test.** `test_readings_do_not_wait_for_the_validation_of_what_ifs`.

**Cost.** Two more threads in each node.
