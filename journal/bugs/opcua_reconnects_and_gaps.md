# The OPC UA bridge lost values in reconnects, and marked no gap

**Found by** independent model-run tests. The tests are in `tests/end_to_end/connectors/test_opcua_bridge.py` and `opcua_unit_tests.py`.

## Sessions

- **Symptom.** Without `--user`, each reconnect leaked a session, and the eleventh was refused. Without encryption, one reconnect lost the subscription, or sent the password in plain text.
- **Cause.** `asyncua` learns the endpoint's token policies and certificate only when it creates a session, so it resumed one without them. It also forgot a session after any error in resuming it.
- **Fix.** `ServerClient` calls GetEndpoints first, keeps the session after a connection error, and asks the server to close one that it refuses to resume. It sends no password without a policy for it.
- **Left.** If the response to ActivateSession is lost, the next signature lacks the server's nonce, and the session stays until its timeout. A proxy that ended
  12% of all transfers left four in 70 s. So after a successful transfer the bridge asks for a timeout of 20 s instead of 10 minutes.
- **Test.** `test_reconnects_resume_one_session_with_an_encrypted_password`.

## Backlogs

| Symptom | Cause | Fix |
|---|---|---|
| 50,100 values vanished behind a slow link. | Their message outlasted fixed timeouts, and the library's probe. Nothing checked the sequence numbers. | Only silence times out, with a quarter of the backlog's duration added. Messages are limited to 5,000 values. The next sequence number is saved, and a gap is `lost_messages`. |
| After 90 s without the cluster, half of the values were late. | A server empties its queues tag by tag, so the watermark stands still until the end. | It advances by 1 ns a round. `HoldLease` lets a source that sends a backlog take as long as the cluster made it wait (`AnUnorderedBacklogMayTakeAsLongAsTheClusterWasDown`). |
| One late value stopped all others while the archive was full. | The bridge waited for the archive before its next Publish. | Only that message stays unacknowledged. |
| With `--publishing-interval 1` it never held. | The watermark's age is two keep-alive intervals, which the server had doubled. | It uses the revised values, and asks again for a shorter interval. |

Nanoseconds alone keep a hold for about 17 s, and the drain took 22 to 63 s. Receiving during the cluster's outage would avoid the backlog, but the server keeps few
unacknowledged messages, so the bridge would need a spool of its own.

## Values

| Symptom | Cause | Fix |
|---|---|---|
| A string that is not UTF-8 ended the bridge at every start. | An unhandled `UnicodeEncodeError` | Bad quality |
| Three equal verdicts scrapped one body. | The default trigger ignores timestamps. | `StatusValueTimestamp` for event kinds |
| A server's restart scrapped a second body. | The initial value counted as an event. | It is ignored, also when the server sends it again at a reconnect. `GET /v1/sensors` has `mode` for this. |
| The second value of a timestamp was a `conflict` after a restart. | The sequences were only in memory. | Uncommitted last readings are saved before each acknowledgement. |
| A quotation mark hid later rows of the tag map. | A lenient CSV reader | It is strict, and refuses a cell that encloses a row. |

An initial value cannot be told from an event: (a) the server has kept its last verdict and given it the restart's time, or (b) a body was inspected just then.
The sensor has bad quality for that time, so the answer is marked as unobserved.

## Gaps

- **Symptom.** A stop by SIGTERM, a lost subscription and an overflow counted as observed. After a lost hold, unchanged tags kept bad quality, so a stopped station completed jobs.
- **Fix.** Each gap gets bad quality from the last complete time on; for a stop, see [the regressions](connector_fixes_broke_other_cases.md). A full queue after a delay is an overflow, since a queue of one value has no bit for it, and `asyncua`'s server sets none.
  After a gap, or if status shows no hold after a delay, the bridge reads the tags that are not events. It stores their values once all earlier notifications have arrived.
- **Rejected.** Storing the values after every delay, which adds readings although nothing was missed. Keeping the hold after SIGTERM, which stalls commit at each final stop.
- **Tests.** `test_events_count_once_and_gaps_have_bad_quality`, `test_unchanged_tags_are_observed_after_a_lost_hold`. The latter also shows that SIGTERM ends the bridge while the cluster is down.

## Cost

One small file is rewritten in each round, without a sync. Each start stores one more reading of every unchanged tag. After an outage of the cluster, a source can stall commit for as long again.
A server that shortens a queue to one value without saying so is [detected by its clock](opcua_queue_size_one_loses_silently.md).
