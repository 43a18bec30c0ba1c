# The feed missed edits and restores

- **Found by** the model that fixed the same faults in the MQTT bridge, from the code.
- **Symptom.** After a pause, 380 readings of a removed sensor were `unknown_sensor`. After a restore, the feed simulated a
  revision that the cluster no longer had, and it and the bridge kept their old routing.
- **Cause.** Generation did not wait for the poll, and revisions and epochs were compared only by number.
- **Fix.** Nothing is generated while the poll is over 1 s overdue. If a restore drops a simulated revision, the feed exits with an error,
  because its ground truth cannot run backward. `ClusterClient` adopts the fourth consecutive routing of a lower epoch.
- **Rejected.** Waiting for every poll, as the bridge does, which would add each slow poll to the commit lag that the feed measures.
  So a pause of about 1 s can still produce such refusals.
- **Tests.** `tests/end_to_end/connectors/test_feed_faults.py`, `ReadingWriterTest.RoutingFollowsARestoreToALowerEpoch`.
- **Cost.** The readings of an outage of all nodes are generated after it. Not measured.
- **Fixed since.** A pause of about 0.6 s gave 104 refusals at 2,000 readings a second. For 1 s after a tick that is over 100 ms late,
  the feed now tolerates no overdue poll. A slow node still adds nothing to the measured lag. See `test_feed_polls_for_revisions_after_a_short_pause`.
