# mqtt-restart-resets-sequence, mqtt-arrival-time-broker-crash, mqtt-copy-after-restart, mqtt-upgrade-takes-event-for-copy, mqtt_restart_changes_series_owner

- **Found by** the model-run test of the connectors.
- **Symptom:** after a restart, the values 0, 1, 0 of one timestamp were stored as 0, 1. Messages without a time were stored twice.
- **Cause:** sequences, copies and the owners of sensors were only in memory, and a reconnect reset the first two. Arrival times were
  forgotten at the PUBACK, which a crashed broker forgets too. A missing subscription identifier counted as another subscription.
- **Fix:** `MessageReader` saves all of that in `--state-file` before the readings are sent. A redelivery gets its first result and
  changes no state. Entries last until their packet ID is about to be reused. Mosquitto sets DUP only on a message that was in flight
  at its save, so one that had been queued also matches without DUP, until the first new message.
- **Limit:** after a crash, a new message with the packet ID, topic and payload of a formerly queued one is the same bytes as its
  redelivery, and is taken for it.
- **Tests:** `test_sequence_and_will_continue_after_a_kill`, `test_broker_crash_repeats_no_acknowledged_message`, `MessageReaderTest`.
- **Cost:** every bridge appends to the file for each batch, and syncs only if the batch has an arrival time, a sequence above 0 or
  a QoS 1 will or Sparkplug message. The file has a new format; the old one is read.
- **Expected failure.** `MessageReaderTest.NewMessageWithTheIdOfAFormerlyQueuedOneIsNew`.
