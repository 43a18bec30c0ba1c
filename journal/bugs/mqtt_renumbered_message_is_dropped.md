# With RabbitMQ, new messages were taken for redeliveries

- **Found by** the model-run review of the connector fixes. No release has the bug.
- **Symptom.** Of nine completions without a time that RabbitMQ 4.2.5 queued during three restarts of the bridge, three were stored, and none was refused.
- **Cause.** A message without DUP counted as a redelivery if it had the packet ID and content of a formerly queued one, as after a crash
  of Mosquitto. RabbitMQ numbers each connection's packets from 1, so every backlog looked like that.
- **Fix.** If a connection's first packet ID is 1, only a message with DUP can be a redelivery. If that first message is none, the arrival log is cleared.
- **Test.** `MessageReaderTest.RenumberedMessagesAreNew`.
- **Cost.** If a crashed Mosquitto's saved queue begins at exactly ID 1 of 65,535, its messages without a time are stored again.
- **Left for [a later fix](mqtt_renumbered_redelivery.md).** A renumbered redelivery of a message without a time has no identity. It may be stored twice, or match an equal message with its new ID.
