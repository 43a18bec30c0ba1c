# Firm grants

**Problem.** [Grants](commit-grants.md) stopped at 128 nodes, because about 8% of the requests had a late reading that revoked one, by a direct
call to the coordinator. Larger clusters needed a wave for each commit, and so every node at the same moment.

## Design

A reading that breaks its own source's watermark no longer revokes the grant. It waits for its commit, which is usually past already, and is then refused.
This is rule 10 of the [rules for tail tolerance](tail-tolerance-rules.md).

| Question | Choice | Rejected |
|---|---|---|
| The refused share | A grant stays 5 ms before the watermark. | No margin: 0.21% by calculation, over the limit of 0.2%. The designed 8 ms: 3 ms more lag. Revoking within the margin instead: no added lag, but 270 calls a second on 1,000 nodes by calculation. |
| Who sends a batch's watermark? | Each of up to three primaries, for its part. The coordinator awaits all parts. | The node that took the batch: its stall, or the wait for a refusal, would delay commit. Any number of primaries: 80 sources that write to 80 nodes would send 64,000 copies a second. |
| A part with a waiting reading | It is sent at once, with that reading's time. The coordinator uses it only if an earlier watermark covers the reading. | Waiting for the verdict, a round trip through the trees. Trusting the watermarks that the primary has received: one may be from an earlier attempt of the same request, and a source that keeps its watermarks would be refused. |
| When? | Once the readings through it are durable (rule 11). It then shares a packet with the grant, and outlives its epoch. | Before the sync, as before: a packet of its own, and void after each epoch. |
| A primary without a source | It grants the time that a wave closes. The other primaries' grants stand, so they need not answer. | The same without holders: every primary must answer then anyway, and acknowledgements of events would cost packets. |

## Measurements

24 local nodes, reference load, `lateness` 0, no planners, 15 s each, alternately, on a busy machine (load average 30 to 49 on 32 cores):

| Build | Lag p50; p99 in ms | Refused |
|---|---|---|
| Revocations and one tree, 5930916 | 161, 160; 191, 184 | 0.134%, 0.130% |
| Firm grants and two trees | 162, 162; 182, 187 | 0.158%, 0.154% |

The refused share no longer depends on how fast the cluster commits.

**A find.** The simulator's sources now break their watermarks. The new schedules showed an older bug: a speculative read of a backlog simulated
10,000 events in one step, which took seconds with slow handlers. A step now ends after 10 ms.

**A mistake that was on main for ten minutes.** A node without LPs also granted the time of a wave, and the coordinator only counted grants, so it could commit
without one primary. 700 seeds passed; one of 60 with 20 nodes failed. The table now has an entry for each primary, and no other.
