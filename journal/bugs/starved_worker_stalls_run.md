# One starved or stalled worker held a run for minutes

- **Found by** independent model-run tests. With the core of one of six nodes busy, a what-if of 2 s was at 19% after 60 s. On 80 machines with stalls and churn, a run restarted only after 15 s without progress.
- **Cause.** The idle-priority thread of that node got about 1% of the core. Any progress renewed the stall timeout, a backup needs idle nodes, and a restart took the same node.
- **Fix.** An executor whose pending tasks get under 5% of a core is starved, and its workers report that with each lease. A run on several nodes, or the forecast, restarts if up to half of its nodes are starved.
  So does a run on several nodes without progress. The block must last for a fifth of the stall timeout (3 s for 60,000 objects) and for as long as the work that a restart repeats. That timeout doubles with each such restart.
  A starved node then counts as 100 times slower for a minute.
- **Rejected.** A backup on the waiting workers needs memory for a third run where the forecast is stalled too. Comparing the workers' busy times takes a large LP for a starved node.
- **Result.** The case took 10.5 s on a loaded host, on which the undisturbed run took 7.4 s. The cause of the stall on 80 machines is unknown; only its cost is lower.
- **Remains.** A request whose `workers` need the starved node waits for it. Results are aggregated on the scheduler's node, even if that is starved.
- **Tests.** `ScenarioSchedulingTest.DistributedRunReplacesAStarvedWorker`, `DistributedRunRestartsSoonAfterItStalls` and `RunContinuesIfAllWorkersAreStarved`; `StarvationMeterTest`.
