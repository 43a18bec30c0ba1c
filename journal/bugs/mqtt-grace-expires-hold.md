# mqtt-grace-expires-hold, mqtt-link-cut-outlasts-hold, mqtt-paused-broker, mqtt-restart-skips-grace

Also the bridge's half of connector-keeps-stepped-clock.

- **Found by** the model-run test of the connectors.
- **Symptom:** outages of the broker or its link below `max_hold` cost the hold, or up to 4,422 of 11,639 readings. A clock that
  was 1 h ahead for 1 s kept the bridge refused.
- **Cause:** the grace applied only after a lost connection, and a waiting watermark looked like a dead source. The watermark
  and the arrival time were unbounded maxima.
- **Fix:** the grace also follows a restart and a silence of the broker. While connected, the bridge advances its watermark by
  1 ns every 100 ms, from its saved watermark or the commit point. Both maxima follow a clock that steps back.
- **Tests:** `BridgeWatermarkTest`, `MessageQueueTest.ArrivalTimesFollowOnlyALargeStepBack`.
- **Cost:** each restart of a bridge holds the commit point 3 s longer. A broker that is silent on an open connection holds it
  for 2 s + 1.5 `max_hold` instead of `max_hold`. Both follow from the code, and were not measured.
- **Rejected without building:** reconnecting after a short silence, which loses the QoS 0 messages that TCP would still deliver.
