# The Python writer failed at a proxy's 413

- **Found by** a review of [the fix for the C++ writer](clients_behind_load_balancer.md).
- **Symptom.** After one request over the proxy's limit, each call raised `ApiError`, and the buffered readings were not sent.
- **Cause.** The writer knew only a node's limit of 16 MiB.
- **Fix.** It sends the halves in turn, with the watermark in the last, and keeps the lower size.
- **Test.** `test_writer_splits_a_request_after_413`.
- **Cost.** More requests behind such a proxy. A single reading over the limit still fails the writer.
