# One request for diagnostics crashed three nodes

- **Found by** an independent model-run test of the core.
- **Symptom.** `GET /v1/diagnostics`, which the dashboard polls, ended every replica of a sink's LP, and so stopped commit. No fault was needed.
- **Cause.** A sink keeps a finished part while it awaits its ID from a transfer. If its reader's gate was released meanwhile, `add_slot_waits` took it for
  blocked, and iterated to `outputs.size() - 1` of no outputs. What-ifs and `simulate` list the same waits.
- **Fix.** The loop ends at the size, so such a sink waits for no object.
- **Test.** `DeadlockTest.SinkThatAwaitsAnIdIsNoDeadlock`.
