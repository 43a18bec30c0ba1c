# The cut and return of a zone

## Problem

[On 495 machines](scale.md#500-again) a zone's return took 14 epochs in 17 s, and the coordinator resigned. On 160 the lag reached 8.9 s.
The model of the voters' load showed little of that. Its links healed all at once, and a connection that one end had closed still worked at the other.

The logs of 48 local nodes with TLS, cut by a packet filter for 20 s, showed five causes:

| Cause | Evidence at the return |
|---|---|
| The first node that answered a probe started an epoch | One node joined after 0.4 s, and was silent in that epoch |
| The searches for relays were still running, and a relay answered before TCP repeated the direct connection request | 160 needless detours. Their relays then reset their own links. |
| Only the returning node reset its links, and it did so in each of its epochs | A survivor that had not called it kept connections that the other end had closed, which failed at their next use |
| The returning nodes stayed in their old epoch, and kept reporting silences | The coordinator resigned, because five peers had found it silent |
| Survivors kept searching for the evicted nodes | Connection attempts for 15 s after the cut |

## Rules

1. **An eviction ends the node's connections at both ends, once.** Survivors close theirs when the epoch begins, which costs no packet that matters. A probe names an epoch that has evicted its receiver.
   If that is later than the receiver's own, it leaves its epoch and closes its links. A new coordinator names the activated epoch, so it causes no second reset.
2. **A zone joins together.** Its nodes wait while others still arrive, for the timeout of a silent link after the last new one. A node that stays absent so delays the others by 3 s, or 12 s on 1,000 nodes.
3. **A node without a quorum searches only for voters.** Its relays are in its own zone, and each would connect to all peers of the nodes that it serves.
4. **A search that finds a relay repeats the direct connection request at once,** before it waits for the direct link for the last time.

A node's handshakes at a return so depend on its partners in the logs and trees. A voter has one for each returning node, before the epoch. Up to 128 nodes the full mesh is still reopened, at its usual pace.

## Result

`ScriptedNetwork::track_connections` gives each end its own view of a connection. These runs have the reference gateways, 4 LPs for each node, infinitely fast machines, a cut of the coordinator's zone for 12 s,
and links that heal within 1 s. The model is deterministic. Cells are before and after.

| Nodes | Cut: pings of 9 kB | Cut: handshakes | Return: epochs | Return: handshakes |
|---|---|---|---|---|
| 48 | 106,577; 19,657 | 177; 177 | 8; 2 | 1,109; 887 |
| 160 | 127,018; 21,382 | 2,044; 1,474 | 10; 2 | 3,562; 1,124 |
| 495 | 210,087; 17,024 | 7,008; 2,898 | 2; 2 | 6,298; 3,516 |

On 495 nodes the requests to join are rarer, and the old rule happened to admit 156 of the 165 nodes at once. Above 128 nodes, no node but a voter had more than 44 handshakes at the return; before, the most was 141.
The rules were not measured one by one.

The lag in this model hardly changes, because its epochs take only a few round trips. The gain on machines is the epochs that do not happen: each restarts most primaries.

With the voters' costs for packets and handshakes, `twinwarp_voter_load 1000 5000 0 cut steady heal` has a lag of 2.3 s at the cut, in two epochs, and of 0.5 s at the return, in one.
That is one run, with the other changes of this release, and without the time of the voters' code.

With 36 local nodes and TLS, on a busy host, a zone joined in one epoch without a needless detour, and its primaries returned in a second. The lag reached 0.7 s at the cut and at the return.

## On 160 machines

One run had rules 1 to 4, the large plant and its feed. It was already 9 s behind at the cut, so it shows no bound on the lag. The zone joined in one epoch, and the coordinator stayed.

- **That epoch's recovery took 4.4 s,** against a median of 0.5 s for its primaries. The last was a node of the returning zone, which had to copy its tails first.
  The limit on a node's primary roles falls when a zone adds its replicas, and the excess went to any replica. It now goes only to one that has the tail. The logs do not show whether that
  rule or a silent replica made this node a primary.
- **The lag grew inside active epochs here too.** Status named two causes. After each epoch with new terms, the simulation of single nodes was 3 to 16 s behind its input for several seconds, while a third of the replicas were copied.
  And a few gateways were 5 to 13 s behind while the median one was current. One likely cause is that a writer that has had `Retry-After` waits 3 s before it tries another node.
  The run on 495 machines kept no such samples, so its 9 s remain unexplained. The model, which has no events between LPs and no overload, shows no growth.

## What failed

- The first version also closed the links of a voter without LPs. After a pause of the coordinator, all 132 nodes of a test then repeated their handshakes with it, at the moment when they next needed it.
- A node that has left its epoch would begin it again for a delayed copy of the directive, and so start a term twice. It now refuses every epoch before its eviction.
- Rule 3 first only suspended the other searches. They all resumed at the return, and one relay of the former coordinator connected to 339 of 495 nodes. They now start anew.
