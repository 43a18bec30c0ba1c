# One saturated primary keeps all primaries on starved machines

- **Open.** Found by an independent model-run test of the large plant on 160 and 494 machines ([runs B to D](../large-run.md#the-runs)). The [saturated state](../saturation.md) introduced it; no release has it.
- **How it shows.** With the median machine 42 to 66% idle, the same few gateways limit commit for minutes. Their primaries lose up to 60% of their time to the host, and have 2 to 15% of idle time.
  On 494 machines, a node that was demoted got its LPs back after 2 s, in an epoch with 253 new terms, and was silent again 4 s later. The lag then reached 2.5 s. A paused node costs 2.9 s.
- **Cause.** `SaturationMeter` fires for one primary with 8,000 readings/s, which two hot sensors exceed, if its protocol thread takes a quarter of the core for 250 ms. `PrimaryRuntime::report_wave` reports that, and any one report saturates the whole cluster.
  `Membership::finish_health_check` then clears every stall score, so no primary moves to a quieter replica. Demotions last 2 s, a takeover needs 1 s of silence, and writers send a copy only after 600 ms. The rule was measured on five machines that were all full.
  We infer the state from the demotions of 2 s; no log line names it, or the primary that set it.
- **Evidence.** The same 494 machines without the meter, one run each:

  | Lag p50 and maximum, ms | With | Without |
  |---|---|---|
  | Feed alone | 582; 1,802 | 367; 1,187 |
  | Slow node | 1,231; 3,736 | 360; 1,078 |
  | Paused node | 910; 2,933 | 407; 1,140 |
  | Planners | 582; 1,570 | 439; 3,325 |

- **Next step.** Saturation should be a property of the node that would receive the LPs: forbid a move only to a replica that has no room, and change the timeouts only if most primaries are saturated.
  Removing the meter is no fix, because five machines need it, and the chain of demotions in run A may return.
- **Test.** None yet. `bench/large_job.py` shows it on machines. A scripted test needs one primary with a hot sensor and a high stall score, beside idle replicas.
- **No fix was attempted,** because the cause was confirmed only after the last change of the protocol.
