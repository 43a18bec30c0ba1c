# A value that returned within one timestamp was dropped

- **Found by** the model-run test of the connectors.
- **Symptom.** With `precision=s`, the requests `0, 1` and `0` both got 204, and the station stayed down.
- **Cause.** Each request numbers its values from 0, so the last was a duplicate of the first.
- **Fix.** A source with `max_disorder` sends one request at a time, so its later arrival counts, as a resend.
  Telegraf's retry of `0` may be `0, 1`, so no reading is resent if its request has a later one of the same time. That also keeps
  `POST /v1/readings` from resending the 1 of `0, 1, 0` with equal sequences.
- **Tests.** `test_last_value_of_a_timestamp_counts` and `test_conflict_before_a_duplicate_is_not_resent` in `tests/end_to_end/connectors/test_influx_series.py`.
- **Cost.** An abandoned request that reaches the primary after a later one with another value of the same timestamp now wins,
  until its times are closed; see line_protocol_delayed_retry_restores_value.md.
- **Left for [a later fix](line_protocol_drops_returning_state.md).** Without `max_disorder`, requests may be repeated in any order, so the bytes of `0`, `1`, `0` are also those of a retry.
  An event or a counter is never resent.
- **The finder's script now exits with 1,** although history is `0, 1, 0` and the station works. It deletes its source, and expects no later reading,
  but a close now [starts an outage](outage_counts_as_observed.md). With that mark left out, it passes.
