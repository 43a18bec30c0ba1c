# Some abandoned requests were not bound to their epoch

- **Found by** a model's review of the fix for `stale-settings-request`.
- **Symptom.** A node that paused just after it had checked its client could deliver a what-if's submission or cancellation, a `declare-lost`, an edit of the plant or a
  change with `time` at any later time.
- **Cause.** Only the sender checked them, and its retries skipped even that.
- **Fix.** The first four carry a fence of the coordinator or the scheduler. The router checks the client before each attempt of an order or a change,
  which a primary refuses in a later epoch.
- **Tests.** `StaleNodeTest.*Epoch*` and `ScenarioRequestTest.ASubmissionThatArrivesInALaterEpochIsRefused`.
- **Cost.** One more round trip for what-if commands and for each poll of an edit; not measured. An evicted node gives 503 for orders and changes.
- **No fix exists** for a client that leaves just after the last check. Its request can take effect within that epoch.
