# One reading in a lost segment stopped commit

- **Found by** the model-run test that records clients' requests.
- **Symptom:** a holding source's batch had a reading in a segment without an intact copy. It got 503, and its retries held the commit point without limit.
- **Cause:** without the segment, a primary cannot tell a duplicate from a late reading. The router treated that like a failover, whose duration never counts against a hold.
- **Fix:** the router answers 503 at once and reports no wait, so the source loses its hold after `max_hold`.
- **Test:** `LostSegmentTest.ASourceWithAReadingInItLosesItsHold`.
- **Cost:** the batch stays undecided until a copy returns or the segment expires.
- **Rejected:** refusing the reading as late. It may be in the lost history, which can return.
- **The script's `--drain`:** `cluster drain` waited for every missing copy, and so timed out. It now ignores those for which every node of the epoch
  has replied, for 10 s, that it has none. A failed call does not count, since that node may have the last copy.
  The test is `test_segment_without_an_intact_copy_blocks_no_drain`.
- **Unchanged:** with such a segment, `cluster wait` fails, no surplus copy is deleted, and no lost node sets its data aside.
