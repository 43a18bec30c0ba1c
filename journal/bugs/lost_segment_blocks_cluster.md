# One reading in a lost segment stopped commit

- **Found by** the model-run test that records clients' requests.
- **Symptom:** a holding source's batch had a reading in a segment without an intact copy. It got 503, and its retries held the commit point without limit.
- **Cause:** without the segment, a primary cannot tell a duplicate from a late reading. The router treated that like a failover, whose duration never counts against a hold.
- **Fix:** the router answers 503 at once and reports no wait, so the source loses its hold after `max_hold`.
- **Test:** `LostSegmentTest.ASourceWithAReadingInItLosesItsHold`.
- **Cost:** the batch stays undecided until a copy returns or the segment expires.
- **Rejected:** refusing the reading as late. It may be in the lost history, which can return.
- **Not fixed:** with such a segment, `cluster drain` times out (the script's `--drain`), and no surplus copy is deleted.
  Both need proof that the other nodes lack the segment, and a failed copy may only have timed out.
