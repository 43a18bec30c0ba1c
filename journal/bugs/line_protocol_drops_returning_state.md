# Line protocol lost or repeated a value of one timestamp

- **Scripts.** line_protocol_drops_returning_state, line_protocol_drops_returning_event, line_protocol_early_duplicate_restores_state
  and line_protocol_duplicate_restores_bad_quality.
- **Found by** the model-run test of what earlier fixes left.
- **Symptom.** `0, 1` and then `0` got 204, and the station stayed down. A second pulse was lost. A delayed copy set a cleared fault or bad quality again.
- **Cause.** Each request numbered its values from 0, and resends were ordered by arrival alone.
- **Fix.** The primary continues the stored sequences (`SequenceAssigner`), and stores no resend for a request whose heartbeat
  a later one has passed. See [line-protocol-identity](../line-protocol-identity.md).
- **Tests.** `tests/end_to_end/connectors/test_influx_sequences.py` and `SequenceTest`.
- **Cost**, not measured: two more searches of the tail for each reading of line protocol, about 450 bytes for each of its sensors outside
  `memory_budget`, and a field on the wire. Another value of a stored time is now accepted or `too_late`, no longer a `conflict`.
- **No fix exists** for the last two scripts as written: their heartbeats are equal or absent, so a real change gives the same requests.
- **Left.** A failover erases the heartbeats that identify a copy. Over 4,096 values of one sensor and time in one request may keep their own sequences.
