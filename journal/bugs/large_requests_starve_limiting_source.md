# Large requests of other sources starved the one at the commit point

- **Found by** the model-run work on [a related bug](backlog_without_watermark_stops_commit.md).
- **Symptom.** Twelve sources each sent six requests of 80,000 readings to a node with a budget of 64 MiB. After 70 s, 4 of the 72
  had succeeded, and the commit point had not moved.
- **Cause.** Requests of over 4,096 readings share a quota, which takes only one while memory is short. The one in it mostly waited for
  the commit point, because its later batches were beyond the admission horizon. The source that limits the commit point was refused meanwhile.
- **Fix.** Requests that the commit point waits for have a quota of their own. All batches of a request count with its oldest reading, since its
  watermark follows the last. A large request that would only wait is refused at once, which frees the quota of bodies. The same load now ends after 21 s.
- **Tests.** `test_large_requests_of_several_sources_are_committed` and `FlowTest.ABatchOfALargeRequestIsAsUrgentAsItsOldestReading`.
- **Cost.** Memory: that node peaked at 128 MiB while it made no progress, and at 460 MiB while it took the 5.8 million readings (one run each). A
  [later change](overload_exceeds_memory.md#the-engines-queue) lowers such peaks. `AdmitRequest` has a new optional field, which earlier releases ignore.
- **Remaining.** The quota of bodies prefers no source, so the limiting source may need several attempts.
