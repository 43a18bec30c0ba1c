# Many wills stalled the MQTT bridge, and events returned as readings

- **Found by:** an independent model-run test.
- **Symptom:** With 60,000 sensors, 15,000 wills stalled the bridge for about 50 s, and it lost its hold. With `--topic
  '#'`, the `count` of a published `correction` event was stored in the sensor `store.count`.
- **Cause:** Each will scanned all sensors, and a batch ended only after 20,000 messages. The bridge skipped only the
  topics of bridges.
- **Fix:** The live sensors are indexed by topic, and a batch also ends after 200 ms. The bridge skips
  `twinwarp/events/`.
- **Test:** `WillAffectsTheCurrentTopicsBelowItsParent` and `PublishedEventIsNoReading` in
  src/connectors/message_reader_test.cc.
- **Cost:** A second copy of each sensor's topic. Events under another `--topic` prefix are still input.
