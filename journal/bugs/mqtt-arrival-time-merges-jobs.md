# mqtt-arrival-time-merges-jobs

- **Found by** the model-run test of the connectors.
- **Symptom:** with `--use-arrival-time`, six completions that waited in the broker merged: `sensor_count` was 7 instead of 13.
- **Cause:** a backlog got nearly one time, and completions within a quarter of a cycle count once.
- **Fix:** during an outage of the cluster the bridge goes on reading, so times are real. After its own outage it spreads the
  backlog evenly over the wait, in the broker's order, if the hold lasted and two messages are equal.
- **Test:** `MessageQueueTest.SpreadsOnlyAnUncommittedBacklogWithEqualMessages`.
- **Cost:** those times are estimates, and may precede the real publication; MQTT carries no time of receipt.
- **Limit:** only the first 10,000 messages are spread, and none after a pause of the bridge or its link without a reconnect.
- **Fixed since.** The backlog of a paused bridge is spread too; see [mqtt_pause_merges_completions](mqtt_pause_merges_completions.md).
- **Expected failure.** `connectors/large_backlog_merges_completions.py`. Behind 10,000 other messages, three completions were stored, and `sensor_count` was 0.
