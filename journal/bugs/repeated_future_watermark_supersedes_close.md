# A repeated future watermark kept a hold through its DELETE

- **Found by** the model-run test of the fix of `abandoned_delete_ends_later_hold`, from the code.
- **Symptom.** A node whose packets to the coordinator took 180 ms acknowledged a watermark 0.5 s ahead. The source repeated it at another node during
  its `DELETE`. That got 204, and the source still held, in 8 of 8 attempts; with the fix, in none.
- **Cause.** When the announcing wave was overdue, any watermark later than the announcement counted as new.
- **Fix.** A report has the arrival time of its request. If one from before the announcement reaches the superseding watermark, the close starts again with a new fence.
- **Rejected on paper.** Starting again after every supersession: a source that keeps sending could not be closed while waves are slow.
- **Test.** `CloseAnnouncementTest.ARepeatedFutureWatermarkKeepsNoHoldInASlowWave`.
- **Cost.** Nine bytes in each report with a watermark, and one more wave for such a `DELETE`.

## A concurrent watermark is no bug

A new watermark that is sent just before a `DELETE`, and is not yet answered, can start a new hold. With three such requests on new connections,
that happened in 77 of 866 attempts. If the client first waited until the nodes had read them from their sockets, it happened in 0 of 652.
The requests overlap, so either order is legal, and no node can tell an unread request from one that was sent after the `DELETE`.
