# A large request that was in progress at a DELETE restored the hold

- **Found by** the model-run test that checks a record of requests against the promises.
- **Symptom.** After the `DELETE`, the source held again, so commit waited for `max_hold`.
- **Cause.** A request with over 4,096 readings, or 256 sealed ones, submits its watermark in a later batch, and the hold was dated by that batch.
  So was that of a request with a refusal, a slow body, or new series of line protocol.
- **Fix.** Each batch carries the arrival of its request's headers. A node asks the coordinator if any hold has ended since then.
- **Test.** `test_source_deletion.py`.
- **Cost.** A request whose body was still arriving or being decoded at the `DELETE` gets 503. Not measured.
