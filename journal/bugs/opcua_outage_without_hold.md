# The OPC UA bridge lost its server without an outage

- **Found by** CI: `test_unchanged_tags_are_observed_after_a_lost_hold` timed out once.
- **Symptom.** The server became unreachable, but the `fault` sensor and the counter kept their values, so the outage counted as an observed stop.
- **Cause.** The bridge stores the values of the first response, but its first watermark needs the second one. A server that was lost between them
  left a source that had never held, so no hold expired. The same holds for a connection that ends during the backlog after a lost hold.
- **Why it was rare.** The test waits for the counter's initial value. That is usually late, and stored about 2 s later. If the bridge starts within 1 s of the server,
  it is accepted and committed at once. So it takes a fast machine, not a starved one: 76 runs on overloaded cores did not show it. With initial values that were 0.8 to 0.9 s old, 1 of 30 did,
  with no source in status and no `complete_time` in the bridge's progress file. A binding that arrives late was a wrong guess; the test has one node.
- **Fix.** When a connection that has delivered values ends, and the source does not hold, the bridge deletes the source. That marks its sensors like a lost hold.
- **Rejected.** Bad quality that the bridge writes itself would claim a gap, which `restate` does not end, although the server still has the values.
  A hold from the start does not cover a watermark that is never current.
- **Test.** `test_server_that_is_lost_before_the_first_watermark_is_an_outage`.
- **Cost.** One or two requests for each lost connection. If `max_hold` is below the bridge's timeout of about 3 s, status then omits the source for 10 s, and lists it as `behind` instead of `expired`.
- **Limit.** A killed bridge deletes nothing. [Fixed since](opcua_kill_before_hold.md).
