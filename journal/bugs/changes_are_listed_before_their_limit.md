# The values of changes were listed before any limit applied

- **Found by** an independent model-run test, for what-ifs. The search for other sites found live changes.
- **How it showed.** With a budget of 64 MiB, a request of 40 kB whose changes select 1,900,000 values grew a node by 96 MiB as a what-if, which then got 429, and by 1,031 MiB as a live change.
  A run could also take the memory for runs twice, once for its objects and once for its values.
- **Cause.** Only the scheduler limited the values, after validation had listed them, and apart from the objects. Live changes had no limit below 2,000,000 and no reservation.
- **Fix.** Both routes first count the values, one change at a time, and refuse those beyond the scheduler's limit. A live change then reserves its memory.
  A run's objects and values together must fit half of `memory_budget`, which is the limit of a run that grows, or the run gets more workers.
- **Tests.** `test_too_many_change_values_are_refused_at_once` and `NodePoolTest.ObjectsAndValuesTogetherFitHalfOfTheNodesBudget`.
- **Cost.** Each request converts its changes once more. On one node, a what-if of the reference plant can set 613,000 values instead of 629,000.
- **Limit.** 24 concurrent live changes of 70,000 values each grew that node by 74 MiB instead of 166. Admitted readings count like [any overload](overload_exceeds_memory.md).
