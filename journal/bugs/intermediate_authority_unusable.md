# No peer connected with an intermediate authority

- **Found by:** the model-run stress test.
- **Symptom:** `credentials create` succeeded, and every handshake failed.
- **Cause:** Only the check in `credentials create` set `X509_V_FLAG_PARTIAL_CHAIN`.
- **Fix:** Peers, the program's HTTP client and the Python client set it for a given authority file.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_intermediate_authority_is_trusted`. It fails on 37eeff9.
- **Cost:** None.
