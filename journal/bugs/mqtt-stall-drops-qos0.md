# mqtt-stall-drops-qos0

- **Found by** the model-run test of the connectors.
- **Symptom:** after a cluster outage of 70 s, 1,360 of 1,494 QoS 0 readings of each sensor were missing, without a report.
- **Cause:** while it waited for the cluster, the bridge neither read nor sent a keepalive. The broker disconnected it, and its
  next write discarded what was in the socket.
- **Fix:** the bridge reads ahead after 100 ms, and writes a PINGREQ past libmosquitto's queue of PUBACKs. It reads a closed
  connection to its end. Beyond 5,000,000 undecided readings, QoS 0 readings are refused as `buffer_full`, with bad quality for
  the gap and the last value kept. A reconnect or restart gives bad quality to every sensor that is fed at QoS 0.
- **Tests:** `test_qos_0_survives_an_outage_longer_than_the_keepalive`, `PendingReadingsTest`,
  `MessageReaderTest.RestartReportsTheGapInMessagesWithQos0`.
- **Cost:** memory during an outage, and up to 3 s at SIGTERM. Not measured.
- **Rejected without building:** a very long keepalive, which a broker may override; and a second connection for QoS 0, which
  loses the order between Sparkplug data and deaths.
