# The core count ignored the CPU affinity and quota

- **Found by** a model-run review of the saturated state.
- **How it showed.** Five nodes that were pinned to one core each of a machine with 32 never counted as saturated at 450,000 readings/s, so the [rules for saturation](../saturation.md) did not apply to them.
- **Cause.** `std::thread::hardware_concurrency` returns the machine's cores: with glibc 2.36 it gave 32 under `taskset -c 3`. The pacing of syncs, the default of `scenario_threads` and `verify` used it too.
- **Fix.** `count_usable_cores` takes the affinity and the lowest quota of the process's control groups.
- **Test.** `CoreCountTest`. The quotas are tested with files only, not in a real control group.
- **Cost.** Those nodes now count as saturated. On quiet cores that gained nothing: neither build had an epoch in three runs, and the lag's p99 rose from 1.14 to 1.16 s.
