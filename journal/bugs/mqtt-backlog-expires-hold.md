# mqtt-backlog-expires-hold

- **Found by** the model-run test of the connectors.
- **Symptom:** after all nodes were stopped for 60 s, 91,735 of 246,344 readings were `too_late`.
- **Cause:** only markers advanced the watermark, and the backlog of an outage has none.
- **Fix:** after 2 s without a marker, `BridgeWatermark` follows the lowest timestamp of each second's QoS 1 messages. QoS 0
  messages do not count, since Mosquitto sends them past a full window. It runs at only twice real time, up to a margin of 60 s,
  so that a device whose clock is ahead does not make the others late.
- **Tests:** `test_hold_outlasts_a_backlog_without_markers`, `BridgeWatermarkTest.CatchesUpOverABacklogAndPassesNoReading`.
- **Cost:** in a backlog the watermark is an estimate. A device is late if, for a second of forwarding, all other messages come
  from clocks that are further ahead than the margin.
- **Failed:** the first version sent watermarks only once subscribed, but after a restart the SUBACK follows the backlog.
- **Rejected without building:** markers from a second connection, which do not help if the bridge was stopped too.
