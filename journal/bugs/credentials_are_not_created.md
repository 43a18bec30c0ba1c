# `credentials create` left a key missing, and refused valid authorities

Also fault_field_beyond_loopback.

- **Found by** the model-run test of the operator's tools.
- **Symptoms.** With `node-3.key` absent, the command exited with 0 and told the operator to copy that file. A supplied authority with an Ed25519 key, or without
  a key identifier, failed with "no start line". A node with `unbounded_optimism` started although its HTTP port was on all interfaces.
- **Causes.** An absent key counted as moved to its node, but a replaced machine needs it. Signing named SHA-256 and required the identifier, and the message had the oldest
  entry of OpenSSL's error queue. The check of the fault-test fields looked only at the peer port.
- **Fix.** An absent key gives the node a new pair, which works beside the old one. Signing uses the key's default digest, and the identifier if there is one. Both
  ports must be on loopback. A failed reload of the tokens, which leaves a revoked one valid, is now logged as an error.
- **Tests.** `tests/end_to_end/operations/test_command_failures.py`; the log level has none.
- **Cost.** An operator who has moved the keys to the nodes gets new pairs at the next `credentials create`, and need not deploy them.
