# Rules for the scheduler's rare faults

Each replaces a known issue. None has a measured cost.

| Problem | Rule | Rejected |
|---|---|---|
| A control node that kept restarting took the scheduler's role back at each return, which aborted all runs | The role belongs to the control node that has been active longest, other than the coordinator | Storing the scheduler's index: the coordinator would need the rules of what-ifs |
| A cancellation after a failover lost replications that only a dead node had cached | A read waits until the record stores a bound on the replications that it shows. Cancellation repeats the runs up to that bound, unless it gets no node for 10 s. | The exact count, which costs a write for each poll. A margin of one half allows at most 12 steps. A total of 10 s, which lost the replications of slow runs. |
| Concurrent repetitions got both 202 and 400 | An attempt reserves its `request_id` before validation. Another may take it over after 3 s, and the first can then no longer submit. | Asking again before a 400, which only shortens the race |
| A third planner waited for the memory of two Time Warp runs | It runs sequentially, with the same result | |
| A run failed after 32 lost nodes | It backs off exponentially from the eighth loss of one node, which also bounds the harm if it is the cause | Counting the repeated losses of all nodes: the test of a rolling restart then failed |
| A growing run cannot both finish and fit the budget | It fails, and names its largest object | |
| A forecast that no longer fitted the remaining nodes stayed old, and reads said that it was being recomputed | Reads get the memory error | |
| While a node kept restarting, the forecast was 61 s old: the ensemble of its predecessor was served until 60 s before the commit point | That limit is 55 s, which leaves room for the commit lag | |
