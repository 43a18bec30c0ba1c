# One lease for each hold, and one rule for clock steps

## Problem

After [hold-expiry.md](hold-expiry.md) and many fixes, a holder had two timeouts, for silence and for catching up. Eight mechanisms kept the cluster's
delay out of them, and a series with nine fields detected clock steps. That series missed steps between rare requests, and took delayed copies for a step.

## The lease

`HoldLease` has one duration, which a wait pauses and progress renews.

| Before | Now |
|---|---|
| `advance_time`, and the deadline of `catch_up` | `unblocked_duration_` |
| `is_silent_since_epoch_start`, `is_catch_up_restarted`, and `extend_holds` after a stall | `record_interruption`, for epochs, stalls and accepted steps alike. The first after progress, and each of 3 s or more, renews the lease. Others pause it. |
| `wait_end_time`, `retry_end_time`, and `extend_holds` for a full disk or an unknown time | `record_wait`. The last two cases equal a failed request of every source. |
| `wait_without_advance`, `excused_lag`, `is_overloaded_` | They remain, as `wait_credit_`, `cluster_induced_lag_` and an observation. |

So the plan of a single mechanism was not reached. Without the credit, slow requests keep the hold of a constant watermark. Without the induced lag,
a source expires for the backlog of our own outage. The tests of `SourceTableTest` state these cases. Short stalls no longer renew a dead source's lease each time.

- **A failed attempt.** The first advance beyond the lag limit counted as progress. Each epoch then made the next advance a first one, and a lagging source never expired.
  Two existing tests failed.
- **Rejected on paper.** A credit that stops at 0. A source at half speed with slow requests would earn exactly the growth of its lag.

## Clock steps

A lower timestamp with a new reading behind the watermark raises a suspicion. `ClockStepDetector` drops it when a request's delay is closer to
the delay before the step than to that after it, which needs no tolerance. It confirms the step when the delay has stayed for 0.5 s.
The hold ends only if the watermark is then over 2 s from wall-clock. A request whose readings are all duplicates is no evidence.

- **Cost.** A large step used to end the hold after about 0.5 s, and now does after 2 s. In return, no step that leaves a source current ends its hold.
- **Limit.** A small step without readings equals a source with more latency, and keeps the hold. Copies of heartbeats that are evenly delayed by over 2 s + `max_hold`,
  while the source is silent, equal a step.
- **A failed attempt.** Every watermark in `recent_watermarks` counted as a possible copy. An admitted watermark travels ahead of its report, so no advancing request could confirm a step.
  The unit tests passed, and real processes failed. `ClockStepTest` now runs these cases on a scripted cluster.

## The other remaining cases

| Case | Rule | Cost, or rejected option |
|---|---|---|
| A deposed coordinator confirms a stale status | Status, replies about plant edits and final refusals wait for a quorum. | One round. Confirming the draft of a declaration too made `declare-lost` time out with a slow coordinator. Fences need no round, since their commands have one. |
| A backup directory with one run | Every directory counts. Beyond 64, the two entries with the closest ends merge. | Nightly full backups can stop a catch-up that fills the disks. Evicting an entry would lose history silently. |
| A cut-off node acknowledges a deleted source's watermark | A node trusts its list of holders for two failure timeouts after a directive, and `DELETE` waits for three. | 0.9 s by default. Waiting for the watermark timeout of 2.5 s would leave a `DELETE` during a failover almost no time. |
| A clock jump shortens `lateness` | Nonzero `lateness` and heartbeats use no extrapolation. Grants need no change, because the coordinator bounds them. | Commit trails by the age of a clock sample, and heartbeats by 75 ms. With `lateness` of 1 s, the median lag rose from 1.03 to 1.08 s, in one run each. |
| A clock jump stops a cold start | Three agreeing wall-clocks win until two waves have carried a current time. | Asking the voters whether they are synchronized would need a new field. |
| All clocks of a machine stopped | Only the coordinator decides that a watermark is too far ahead. | Old watermarks are still judged locally: a stopped clock cannot make one look old, and backlogs would pay a round. |
| Holders are admitted one at a time after a restart | The first wave of an epoch names them. | Their names, once for each node and epoch |
| A delayed heartbeat without a timestamp; Telegraf at silent nodes | No rule can tell them from a later heartbeat and a dead source. Tests state the outcome, and the refusal names the first cause. | |
