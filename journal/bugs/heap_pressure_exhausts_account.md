# Heap pressure stopped ingest behind a hold

- **Found by** `test_tail_larger_than_the_send_queues_is_recovered`, which failed in most runs after adf065e. 37eeff9 does not have it.
- **How it showed:** with a budget of 64 MiB and a silent holding source, the 33rd batch of 10,000 readings got 503 for as long as the hold lasted.
- **Cause:** under heap pressure, unpacked readings counted twice in the `MemoryAccount`. Tails of 18 MB were so reported as 36, which with 30 MB
  in the engine's queue exhausted the account. That refuses even the readings next to the commit point, and nothing could free the
  bytes that did not exist. Whether the test failed depended on how many readings the engine had queued.
- **Fix:** the estimate is kept apart, as `set_unreported_bytes`. It starts packing and delays the work that can wait, as before, but does not count for `is_exhausted`.
- **Test:** that test, unchanged, which failed 6 of 6 runs before the fix, and `UnreportedMemoryDelaysOnlyReadingsThatCanWait`.
- **Cost:** under heap pressure, readings within 5 s of the commit point are admitted up to the budget, as at 37eeff9. Not measured.
