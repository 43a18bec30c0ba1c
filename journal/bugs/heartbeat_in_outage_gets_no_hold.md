# A first heartbeat got 200 but no hold

Scripts: `heartbeat_in_outage_gets_no_hold`, `heartbeat_trails_last_wave`.

- **Found by** the model-run test of 403c4a9.
- **Symptom.** Around a pause of three control nodes, 13 of 30 first heartbeats got 200 without a hold (6 at 37eeff9). With `round_interval=3s`
  and no fault, 5 of 15 did, and the lag was up to 6.5 s, against 4.0 s.
- **Causes.** Since 403c4a9 a heartbeat without a timestamp gets the last wave's time, which may be too old to be current. And a node checked
  at each retry whether a watermark was still current, so its own wait counted against the source.
- **Fix.** Whether a request is current depends on its arrival, and on the node's monotonic clock: a wrong one can then start a hold,
  but not advance it. With a `round_interval` above 100 ms, the coordinator sends its time down the tree every 100 ms.
- **Tests.** `HeartbeatTest`.
- **Cost.** A new message, ten a second for each node, with such a `round_interval` only. A hold can start with a watermark that is 4.8 s old. Not measured.
- **Rejected on paper.** Carrying the time in pings, which other traffic suppresses.
