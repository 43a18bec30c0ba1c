# A chunked oversized request had no audit entry

- **Found by** a review of [an earlier fix](audit_log_misses_requests.md), and reproduced by an independent model-run test.
- **Cause.** The API predicted the HTTP server's refusal from `Content-Length`.
- **Fix.** The server reports each refusal for size, and the prediction is deleted.
- **Test.** `test_oversized_chunked_body_is_audited`.
