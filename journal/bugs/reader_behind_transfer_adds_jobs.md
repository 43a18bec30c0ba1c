# A reader behind a transfer kept a shipped body in the plant, and added jobs

- **Found by** an independent model-run test.
- **Symptom.** With faultless readers and a transfer that was 1 s faster than modeled, 300 bodies were 349 jobs.
- **Cause.** With nothing to pull from upstream, the reader claimed the body. A part in transit cannot be relocated, so after eight attempts the sighting went to another part. The overtaken ID later passed for a lost read.
- **Fix.** The transfer answers that the part is in transit, and the reader pulls again each second.
- **Failed.** The ordinary retry polled every few nanoseconds, since each failed pull resets its backoff. One of 4,032 runs of the inventory oracle then never ended.
- **Result.** None of the finder's 500 random lines is wrong; 16 were. Of 24,000 [plants with a sink's reader](../sink-reader.md), 15 are over 3 jobs off instead of 16, counting those with a silent reader.
  Seeds 14620, 18833 and 19961 are new, by 5 to 13 jobs, after this and the [related fixes](inventory_loses_exchanged_bodies.md). The expected failure has 19961, since 15575 passes.
- **Test.** `TransferPullTest.SightingWaitsForItsBodyInTransit`.
- **Cost.** Model version 6. The body passes the reader at its modeled arrival, up to 1 s later.
