# A delayed request of line protocol restored an old value

- **Found by** the model-run review of the connector fixes. No release has the bug.
- **Symptom.** A request with `fault=1` was delayed by 5 s. Its retry had `1, 0` with one timestamp. History became `1, 0, 1`, and the station stayed down.
- **Cause.** With `max_disorder`, the last arrival of a timestamp always counted.
- **Fix.** It counts only if its time is open, or its watermark is not before the frozen time. The frozen time passes
  a holding source's watermark only after a later request.
- **Test.** `test_delayed_request_restores_no_value` in `tests/end_to_end/connectors/test_influx_series.py`.
- **Cost.** In the backlog of a source that has lost its hold, a value that returns within one timestamp across requests is a duplicate.
- **Left for [a later fix](line_protocol_drops_returning_state.md).** A copy that arrives after its retry but before its times are closed, about 1 s, still wins. So does a delayed change of quality.
