# The cheap epoch

**Problem.** A silent primary is to be replaced after 150 ms or less. By the lag model, 80 noisy machines then need 0.6 to 1.7 epochs a second.
An epoch took about 190 ms on such machines, failed the requests in progress, and was assumed to be rare.

## Where the time went

The plan was to roll the engines back in memory. We first measured the CPU time of one node in one epoch, as the mean of 186, with 4,700 objects
and 6,250 readings/s on each node. That is a node's share of the large plant on 160 machines.

| Step | ms |
|---|---|
| Destroy the old engine | 0.4 |
| Restore the LPs from their tails, which are in memory | 2.5 |
| Build the engine | 2.4 |
| Execute until the engine is idle | 2.1 |
| Export the first history batch | 0.8 |

**Wrong guess: the engines.** A rollback in place could save at most the first three rows, and the second overlaps the sync of the start record.
It would need a second way to start an engine, with new owners for its objects, so it was not built. The time was in serial round trips, and in
*barriers*, each of which waits for the slowest primary.

| Change | Own gain |
|---|---|
| A coordinator that stays hands its register value to its next ballot | One round trip and one sync, instead of three and two. The promises show whether a write in progress was chosen. |
| Primaries run before the activation, and keep the watermarks of their sources | One barrier instead of two. Execution and the first batch overlap the activation. |
| A primary repeats the requests that the change interrupts | In 30 changes under 37 gateways, the feed retried 2 requests instead of 23. |
| Each interruption's [lag](#frequent-epochs) ends by itself | Interruptions of 200 ms every 900 ms add at most 400 ms. Before, the lag grew without limit. |

An epoch number is still a ballot. A separate counter would save the remaining round trip, but linearizable reads, command fences and the
what-if store all compare epochs with promises.

The handover has no poll, so a coordinator that is cut off could depose its successor. It is therefore used only within two heartbeats of a quorum's
support, and a voter refuses it after any other promise. That refusal also proves that no other node has written the register.

Verdicts cannot precede the activation, even with unchanged members: an unchanged primary fences nobody, and so would discard what a primary of an
abandoned epoch had acknowledged. For the same reason, early watermarks count only once their epoch is activated.

A repeated request finds its own readings, as duplicates. They are reported as accepted only if this primary has kept its log, so no other request
can have been told the same. Otherwise the request fails as before.

## Moves

A drain or a join had the new replicas prefetch readings, and copied the states while commit stood. The quorum log copies whole tails in the background,
which leaves one copy on the critical path: to a new primary. So a node becomes a primary only if it was a member of the log, and a second epoch moves
the LP once all copies are complete. A drain can give an LP three distant replicas; one old replica then stays for the first epoch.

On 80 noisy machines, 40 of 156 epochs had no newly silent or evicted node; 15 were rejoins. An epoch that was too short to count its copies had deferred
moves too. Now the copies count as complete while the members stay, and the second epoch waits 1 s for another cause.

A joining node used to connect to its peers before its epoch, on the coordinator's request. It now does so between the two epochs.

## Frequent epochs

We ran the end-to-end tests of what-ifs, orders, edits, queries, source deletion and the late archive on a build that ended each epoch after 450 ms.

| What an epoch's end affects | Decision |
|---|---|
| Command fences, order tokens and announced closes | Void, as before. Their senders repeat them. |
| Series claims, the late archive and what-if records, through `confirm_epoch` | Each epoch failed the calls in progress. Now only one with other members does. |
| `missing_segment_count` | Each epoch raised it until all nodes had counted, so `cluster wait` never ended with an epoch every 450 ms. With the same members, status now keeps a 0 for 500 ms. |
| Calls that the coordinator had not answered | They timed out after 600 ms. They now fail at once, and are repeated at the activation. |
| `epoch_ends` | Unchanged: one entry for each epoch, until history is complete. |
| The lag that writers without a hold get after an interruption | It was kept until `lateness` after the *last* epoch, and so accumulated. Each interruption's part now ends by itself. |
| The order of line-protocol heartbeats | It was forgotten, and now belongs to the node. |
| Connections in advance | They started 1 s after the last epoch, and so possibly never. A queue that has started now continues. |

## Terms for each group

The [rules](tail-tolerance-rules.md) give each group its own terms, so that a change of members or of the coordinator keeps the engines (rules 4, 6 and 14).
Stage 1 did not have that, and every change was a cheap epoch; [takeovers](takeover.md) added it later. In stage 1, a change of primaries restarts all engines anyway, so terms would be a second
mechanism for the rarer changes, and would save only the CPU times above. Three of the seven holes that Spin found are in keeping an engine or reissuing a term.

| Rule | As built |
|---|---|
| 4 | F is the commit point. The promises for a new ballot make the number unique before it is announced. |
| 6 | A primary that stays keeps its log, but not its engine. Grants may precede the activation, and the coordinator holds them until then. |
| 14 | A new coordinator starts an epoch, which voids all grants. |

Stage 2 needs those terms, an engine for each group, and rules 7 to 9. The lag model shows what it would gain over a shorter timeout.
Cells are the p99 in ms on the scaled noisy trace with failures, for one seed; the last row is that of the design, for three.

| Design | 80 nodes | Epochs a second | 160 nodes | Epochs a second |
|---|---|---|---|---|
| Cheap epoch after 150 ms of silence | 328 | 0.6 | 376 | 1.0 |
| After 100 ms | 297 | 1.1 | | |
| After 75 ms | 280 | 1.7 | 362 | 3.1 |
| After 50 ms | 286 | 3.3 | | |
| Takeover after 50 ms | 249 | | | |

The model is optimistic. On 80 machines with a median of 5% steal time, a recovery took 35 to 211 ms, against about 10 ms on 12 idle local nodes.

So the cheap epoch cannot reach 250 ms on 80 noisy machines, and it scales worse, because each epoch waits for all primaries.
For a takeover, `PrimaryRuntime` already runs before its term is activated, and `AdmissionDispatcher` carries requests from one runtime to the next.
What remains is one runtime for each group, a fence for each log instead of each node, and the resets of `EventLinks`.
