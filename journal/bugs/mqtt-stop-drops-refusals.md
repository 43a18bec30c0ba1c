# mqtt-stop-drops-refusals

- **Found by** the model-run test of the connectors.
- **Symptom:** with SIGTERM during a backlog, 100,500 of 240,000 refusals were published.
- **Cause:** they waited in libmosquitto's queue, which a disconnect destroys.
- **Fix:** `RefusalPublisher` keeps each message until its PUBACK, across connections. At the end it publishes the rest on a
  second connection, since reading PUBACKs on the first would also acknowledge new messages.
- **Test:** `test_stopping_bridge_publishes_its_last_refusals`.
- **Cost:** up to 10 messages of refusals may be published twice, and a stop may take 10 s longer.
