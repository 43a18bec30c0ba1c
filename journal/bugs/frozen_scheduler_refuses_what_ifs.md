# A scheduler with a frozen disk accepted no what-if during a hold

- **Found by** the model-run test of the what-if fixes. With `max_hold` at 40 s, a submission took 43 s, and without a hold 2.8 s. 37eeff9 has the bug too.
- **Cause.** The scheduler changes only when its node is relieved or evicted. A node judges its disk by the writes of its log, and there are none while the commit point is held.
- **Fix.** When the scheduler's own write of a scenario fails, its node writes an empty log record. The existing check then relieves it.
- **Rejected on paper.** Timing the scenario's write itself: it waits behind segments, so healthy nodes could be relieved.
- **Test.** `ScenarioRepairTest.ASchedulerWithAFrozenDiskIsReplacedDuringAHold`. It replaces the known issue's script, which passed with the fix.
- **Cost.** One log record for each failed write. The first submission can still get 503, because that write times out only after 2 s.
