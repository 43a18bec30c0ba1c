# A Paxos register of our own, on five fixed nodes

**Problem.** The commit point must never move backward, even if two machines come back
with old disks. Raft and Paxos both assume that a disk keeps what it synced.

**Options.**

| Option | Result |
|---|---|
| etcd 3.4.23 (measured in the design study that preceded this code, on loopback) | With two members on old disks and one lagging, an acknowledged 120 read back as 20 in 3 of 3 trials. After all five restarted with one old disk it went backward in 8 and 12 of 20 trials. Its leader took 20% of a core at 50 writes/s. |
| A Raft library | Not built. It has the same assumption, needs a recovery protocol around it, and would run outside the simulator. A log is also more than we need: only the newest value matters. |
| One register, with restarted voters that read their peers first | Chosen. About 600 lines (`voter.cc`, `proposer.cc`), model-checked in `spec/`. |

**Decisions inside it.**

- *The ballot is the epoch.* Winning a ballot and writing the old value back is what makes
  the previous epoch's commit time final, so a separate "write the new epoch" step, which
  the starting design had, was not needed.
- *Crash vectors.* It is not enough that a restarted voter reads three peers. A grant that it
  sent before it crashed can still be on its way and complete a quorum afterwards. So each
  reply carries the newest known generation of every voter, and a grant from a superseded
  generation is not counted. A generation is (counter, random incarnation), because an old
  disk can repeat a counter.
- *A poll before each prepare*, so that a node that hears nobody cannot depose a live
  coordinator.
- *Nodes 0 to 4 are always the voters.* Reconfiguring the voter set is the hardest part of such
  protocols. A replacement machine takes over the dead node's index with an empty disk,
  which the restart protocol handles already. The price: a dead control node counts as a
  fault until it is replaced.
- *No leases.* `GET /v1/commit` asks a quorum each time, because clocks may be wrong. On 80
  machines two clients that sample every 10 ms were a large part of the coordinator's
  3,500 packets/s. Reads now ask only the voters that answered first last time, and all of
  them after 10 ms. That change was measured only together with two others; see
  [commit-round.md](commit-round.md).

**A mistake.** Every change of the holding sources copied the whole `ControlState`, with its
placement of 5,000 LPs. A thousand gateways that start together would have made a thousand
copies. It is now modified in place. The voters still store it whole; splitting it is the next
step if sources ever change often.
