# One saturated primary keeps all primaries on starved machines

- **Found** by an independent model-run test of the large plant on 160 and 494 machines ([runs B to D](../large-run.md#the-runs)). The [saturated state](../saturation.md) introduced it; no release has it.
- **How it shows.** With the median machine 42 to 66% idle, the same few gateways limit commit for minutes. Their primaries lose up to 60% of their time to the host, and have 2 to 15% of idle time.
  On 494 machines, a node that was demoted got its LPs back after 2 s, in an epoch with 253 new terms, and was silent again 4 s later. The lag then reached 2.5 s. A paused node costs 2.9 s.
- **Cause.** `SaturationMeter` fires for one primary with 8,000 readings/s, which two hot sensors exceed, if its protocol thread takes a quarter of the core for 250 ms. `PrimaryRuntime::report_wave` reported that, and any one report saturated the whole cluster.
  `Membership::finish_health_check` then cleared every stall score, so no primary moved to a quieter replica. Demotions lasted 2 s, a takeover needed 1 s of silence, and writers sent a copy only after 600 ms. The rule was measured on five machines that were all full.
  We inferred the state from the demotions of 2 s; no log line named it, or the primary that set it.
- **Evidence.** The same 494 machines without the meter, one run each:

  | Lag p50 and maximum, ms | With | Without |
  |---|---|---|
  | Feed alone | 582; 1,802 | 367; 1,187 |
  | Slow node | 1,231; 3,736 | 360; 1,078 |
  | Paused node | 910; 2,933 | 407; 1,140 |
  | Planners | 582; 1,570 | 439; 3,325 |

- **Fix.** Saturation is part of a node's `MachineLoad`. A saturated node gets no LPs of a noisier one, and is the later choice as a substitute. It keeps the LPs that it has, because a hot sensor may saturate any node, and its LP would otherwise move back and forth.
  The cluster is saturated only if most primaries are in one wave. The coordinator logs the start of that state, with the primaries, and its end.
  Removing the meter is no fix, because five full machines need it.
- **Tests.** The three new cases of `SaturationTest`. Its three earlier cases saturated the cluster through one primary of five, which was the bug; they now use three, with the same expectations.
- **On machines.** With this and the later fixes, 160 had a median lag of 0.46 s instead of 3.1 s before the first fault, in [one run each](../large-run.md#second-series-on-160-machines). Five full machines still count as saturated.
- **Cost.** A saturated primary among idle ones is demoted after the usual silence again, and its writers send copies after the usual delay.
