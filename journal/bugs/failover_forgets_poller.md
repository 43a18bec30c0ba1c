# After a failover, a poller that stopped counted as an observed stop

- **Found by** an independent model-run test.
- **Symptom.** A writer without a hold stopped four polls after its sensor's primary was killed. No outage was stored, and `observed_share` stayed 1.
- **Cause.** The replicas have the interval, but the run of equal intervals was only in the primary's memory. The next reading started a new run, which erased the interval.
- **Fix.** The first reading of each epoch continues the stored run. Its interval is not judged, since the node may not know the previous reading.
- **Test.** `CloseOutageTest.ANewPrimaryContinuesARunOfPolls`.
- **Cost.** 8 bytes for each KPI sensor. A writer that stops polling with exactly that reading, and then reports only changes, can get one outage.
- **Limit.** A run of under nine readings starts again at a failover.
