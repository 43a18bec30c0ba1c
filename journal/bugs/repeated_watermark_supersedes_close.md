# A repeated watermark kept a hold through its DELETE

- **Found by** the model-run test of the fix of `abandoned_delete_ends_later_hold`, which caused it.
- **Symptom.** A source repeated its last watermark during its `DELETE`. That got 204, and the source still held, in 3 of 29 attempts without a fault.
- **Cause.** Reports of watermarks wait for the next packet up the tree, so the coordinator took the repeat for an advance that supersedes the close.
- **Fix.** Only a request that arrives after the announcement's wave supersedes it. The answers to that wave carry the earlier reports.
  After 100 ms, so does a watermark that is later than the announcement.
- **Test.** `CloseAnnouncementTest.ARepeatOfAnUnreportedWatermarkKeepsNoHold`.
- **Cost.** A watermark that arrives during that wave waits until the close is applied or withdrawn, or for those 100 ms.
- **Failed attempt.** Without the timeout, a stalled wave blocked the source, and `StaleNodeTest.ADelayedCloseDoesNotEndALaterHold` failed.
- **See also** [the repeat of a watermark that is ahead of the cluster's clock](repeated_future_watermark_supersedes_close.md).
