# A redelivered message without a time was stored twice

- **Found by** the model-run review of the connector fixes.
- **Cause.** The arrival log finds a redelivery by its packet ID. RabbitMQ numbers each connection from 1. And a first ID of 1 always meant such a broker,
  also if a crashed Mosquitto's saved queue began with it.
- **Fix.** Redeliveries that count from 1 are aligned with the longest end of the log that they repeat; the markers among them are unique.
  A broker that has once begun a connection with another ID is known to keep its IDs for the session.
- **Tests.** `RenumberedRedeliveriesKeepTheirTimes`, `ConnectionStartWaitsForRenumberedRedeliveries` and `CrashedBrokersQueueMayStartAtPacketId1`.
- **Cost.** Decoding waits for up to 200 ms after the start of a resumed session or its last renumbered redelivery. The state file has one more field.
- **Left.** Without a marker among them, equal messages that were acknowledged and equal ones that were lost in flight look alike, and count as duplicates.
  Redeliveries that stall for 200 ms before the end of the log are not aligned. A queue that starts at ID 1 in a session's first reconnect still means renumbering.
- **Expected failures.** `MessageReaderTest.RenumberedRedeliveryOfALostMessageIsNew`, whose packets are also those of a duplicate, and `StalledRenumberedRedeliveryKeepsItsTime`.
