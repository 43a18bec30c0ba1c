# An OPC UA bridge that was killed before its first watermark started no outage

- **Found by** a review of [the earlier fix](opcua_outage_without_hold.md).
- **Symptom.** The `fault` sensor kept the value of the first response for good, and that time counted as observed.
- **Cause.** The bridge stored values one response before its first watermark. The cluster logs the silence only of a source that holds or has lost its hold.
- **Fix.** Any other bridge starts a hold at the commit point before it stores a connection's first values, as the MQTT bridge does after a reconnect.
- **Undone.** That hold before a backlog of several messages. A restart with 120,000 queued values took the plant's lag from 1.3 to 11.1 s, and to 2.5 s with a hold before only the last message (one run each, on a loaded machine).
  So was the hold for a server whose clock is behind: an independent test showed a lasting lag of 5.5 s for an offset of 5 s. The bridge now holds early only if its next response would start a hold anyway.
- **Tests.** `test_only_a_current_server_holds_before_its_values` and `test_writer_holds_at_the_commit_point_unless_it_is_lost`.
  An end-to-end test that killed the bridge after its first message failed before the fix and passed after it. It is not kept, since a stall of 1 s makes the watermark too old for a hold.
- **Cost.** One request for the status, and commit waits for the first message.
- **Limit.** A kill during such a backlog, after a clean stop, starts no outage. A commit point that is over 2 s old, as with a larger `lateness`, starts no hold.
