# An OPC UA server with an unreported queue of one value lost values silently

- **Found by** an independent model-run test.
- **Symptom.** After a reconnect of 3 s, 6 values were missing without a warning or bad quality.
- **Cause.** Such a queue has no overflow bit. The first fix read `RevisedQueueSize`, but this server shortens its queues after it has computed that. One value after a reconnect then equals a tag that has changed once.
- **Fix.** The subscription also has the server's clock, sampled each second. If a backlog has only one of its values, although several were due, the queues count as full.
- **Test.** `test_skipped_values_of_the_clock_show_a_queue_of_one_value`.
- **Cost.** One more monitored item, and a notification each second. A subscription of an earlier release gets it when it is replaced.
- **Limit.** An interruption of under 2 s, and a server that shortens only some queues without saying so.
