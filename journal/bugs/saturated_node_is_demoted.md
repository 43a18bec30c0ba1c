# Saturated nodes were demoted, and got copies of requests

- **Found by** an independent model-run test: five one-core machines at 300,000 readings/s had a lag p99 of 3 to 10 s.
- **Cause.** A busy node was silent for 150 ms, and its LPs moved for 60 s to nodes without spare capacity. Writers repeated overdue requests meanwhile.
- **Fix.** While a primary is saturated, the failure timeout is 2 s, a demotion lasts 2 s, and writers send copies after 600 ms. [The design note](../saturation.md) has the figures.
- **Tests.** `SaturationTest`, `SaturationMeterTest`, `QuorumLogTest.ALaggingMemberGetsFewRecordsAtATime`, `ReadingWriterTest.ASaturatedClusterGetsCopiesOnlyAfter600Ms` and `test_saturated_cluster_gets_a_copy_only_after_600_ms`.
- **Cost.** A saturated cluster replaces a paused primary after 1 s instead of 150 ms. Reports and waves have a new field, and a record of the log may travel compressed.
