# The MQTT bridge waited for deadbands, and forgot what it knew

- **Found by** an independent model-run test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 200 topics with deadbands took the lag to 10.6 s in the bridge's first minute | 1.5 s of regularity allowed a wait of `max_hold` | A longer wait than 0.6 s needs 30 s of regularity, or a silence of a third of the publishers. The highest lag was then 1.2 s, in one run. | `DeadbandsOfManyPublishersCauseOnlyBriefWaits`, `WaitsForASharedSilenceAndForAnEstablishedPublisher` |
| A restart during a publisher's stall made 30 of its 35 buffered readings late | The holds were only in memory | The state file has them. | `HoldSurvivesARestart` |
| After a power loss of the bridge's machine, a will was dropped for good | The state file lacked the device's last values, which then looked like another connector's | The primary knows the source of a KPI sensor, and lets only another one void a death. For other sensors, `--will-topic` syncs the file before readings are sent. | `HoldTest.ADeathIsVoidOnlyAfterAValueOfAnotherSource` |

A publisher that enters its deadband and one that starts to buffer both fall silent, so no rule is right for both. The backlog of one publisher
among many is now refused as late, and archived, if it stalls within its first 30 s.

- **Cost.** With `--will-topic`, one `fdatasync` for each batch; its effect on throughput was not measured.
- **Not built.** That sync for Sparkplug and QoS 0. It would put a slow disk into the latency of every reading of those bridges, for a death that follows a power loss before the device's next value, and only of a sensor that is no KPI sensor.
