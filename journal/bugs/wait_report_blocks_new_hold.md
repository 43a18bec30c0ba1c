# A watermark at a rejoining node got 200 but no hold

- **Found by** the model-run test of the core, with sources that open and close their holds during faults.
- **Symptom.** A source was deleted while a node was cut off. Its next watermark waited at that node until it rejoined, and got 200, but the
  commit point passed it, in 4 of 4 runs.
- **Cause.** The node still knew the earlier hold, so its reports of the waiting request had the new watermark. The coordinator added that to the
  last watermarks of the closed hold, and then took the request's own registration for a repeat. A node that had been paused
  instead answered from its list of holders, before it learned of its eviction.
- **Fix.** A report says whether the request of its watermark is unfinished. A closed hold records only the others. After a suspension of
  `failure_timeout`, a node asks the coordinator about each hold.
- **Tests.** `SourceCloseTest.ANodeThatMissedACloseStartsTheNextHoldOnceItRejoins` and `ANodeThatWasPausedDuringACloseStartsTheNextHold`.
- **Cost.** Two bytes in such a report, and calls to the coordinator for up to 1 s after a suspension. Not measured.
- **See also** [a node that has not noticed its eviction](evicted_node_acknowledges_watermark.md).
