# An OPC UA bridge that was killed before its first watermark started no outage

- **Found by** a review of [the earlier fix](opcua_outage_without_hold.md).
- **Symptom.** The `fault` sensor kept the value of the first response for good, and that time counted as observed.
- **Cause.** The bridge stored values one response before its first watermark. The cluster logs the silence only of a source that holds or has lost its hold.
- **Fix.** Any other bridge starts a hold at the commit point before it stores a connection's first values, as the MQTT bridge does after a reconnect.
- **Test.** `test_kill_before_the_second_response_is_an_outage`.
- **Cost.** One request for the status. After a clean stop, commit waits for the next start's backlog, within the limits of `max_hold`; not measured.
- **Limit.** A commit point that is over 2 s old, as with a larger `lateness`, starts no hold.
