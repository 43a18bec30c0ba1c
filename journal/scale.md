# From 5 to 1,000 machines

What broke at each size. All machines had one core. The current figures are in
[docs/performance.md](../docs/performance.md).

## 5

HTTPS responses over 16 kB were cut off. Every local test until then had used plain HTTP. An idle cluster
with `lateness` 0 used half of each core for 100 empty rounds a second, which showed what packets cost there.

## 80

Pings, and the coordinator's packets: see [commit-round](commit-round.md). The first what-if took 17 to 20 s
for the same reason: see [distributed-what-if](distributed-what-if.md).

## Before 250

Reading the code with 1,000 in mind, and the traffic counters of 80 machines, found three faults that we did
not wait to see:

- A node turned to the control nodes for the genesis while its parent was loading the plant, so the
  distribution tree did nothing.
- The first epoch would have started after 5 s with the nodes that happened to be ready, and then moved all
  LPs for each later arrival.
- The coordinator queried every node for failed objects every 10 s. They now travel with the waves.

## 250 (230 nodes, 19 generators)

**A retry storm that never ended.** The cluster started and caught up. Then 1,000 gateways registered as
holders, each by a call to the coordinator. It fell behind and lost its role, and every call was retried
each 10 ms against the next control node. Each refusal also copied the whole placement, to build an error
message. The epoch number passed 700 and commit never resumed. Registrations are now merged on their way
up the tree, and after a failure a node searches for the coordinator with one call at a time, less often in
a larger cluster. On the same machines, 1,000 gateways then registered within one epoch.

**Recovery that caused more recovery.** Restarted on the five-minute backlog of that run, nodes were busy
for more than the 500 ms timeout, were suspected, and the resulting epoch made others busy. Repeated false
suspicions now double the timeout. We added that afterwards and tested it only in the simulator and on one
machine. The large runs used `failure_timeout` 1.5 s.

**Slow rounds, not explained.** With 1,000,000 readings/s, 230 nodes made under four rounds a second: lag
p50 1.2 s, p99 2.7 s. No node was above 72% CPU, but most generators were at 60 to 90%. Three guesses:

| Guess | Evidence |
|---|---|
| Some event batch is always in flight, so waves give no GVT | We wrote a GVT that tolerates batches from the speculative future, and it passed the simulator. A log of the steps on 950 nodes then showed no batch in flight in the stretch that we read, so we discarded it. |
| Stragglers of the hot sensors (5,000 readings/s each) rewind thousands of records | The node with the most hot traffic had bursts of 70 to 130 ms, and rewinding led its profile. With 50 such objects one may always be in a burst. Plausible, not proven. |
| Sealing: a node's LPs have adjacent boundaries, so it seals them all within half a second | On 950 nodes the last node to report sweeps through the indexes in step with the boundaries, and adds 20 to 50 ms. With four times the LPs per node it would add more. Plausible, not proven. |

## 1,000 (950 nodes, 48 generators)

It started in 130 s, most of it three levels of the genesis tree loading the plant, and needed no further
change. A wave took about 15 ms and the commit batches 30 to 60 ms. Lag was lower than on 230 nodes.

**The next bottleneck is the whole-plant query.** One node asks every primary. The first summary opened 950
connections, and coincided with the only false suspicion of the run, a stall of about 5 s. The first `verify`
failed with 503 on a connection that was still being set up; the second worked. That binds at about this size,
on this network. The cure is to reduce such queries over the tree, like GVT.

After it comes the `Recover` directive, which carries two whole placements to each node. We estimate 260 kB for
5,000 LPs, and a recovery here took 0.7 s, so a 5 s target would hold to roughly 5,000 nodes. The coordinator's
own work does not grow with the nodes: it has ten children at any size.

**A mistake in the test.** The two machines were destroyed by two steps, which ran 8 s apart. That measured two
single failures of neighboring replicas, not one double failure.

## 500, with zones and cheap epochs

**Question.** Only release 0.1.0 has run on more than 160 machines, and no more than 500 were available now. The trees now have two levels of relays, the coordinator merges every report itself, and any silent primary costs an epoch of all nodes.
Do the promises hold through churn, destroyed machines and a zone that is cut off, and what binds next? 160 machines have few relays on the second level, and a third of the stalls.

495 nodes in three zones ran the large plant, with 21 feed processes on three clients. The builds also logged each node's messages by type. Steal time was not collected for the whole set;
node 0, a voter, lost 17 to 24%. Each build ran once. **The result is a failure at this size.**

| Build | What happened |
|---|---|
| 4a0a90ea | Commit stopped when the feed began, and did not resume. Each node read the tokens from all five voters: 250 calls a second at each, and 1,600 after failures. So every node noticed each trouble of a voter, and reported it to all voters, 1,500 times a second. |
| The lease through the trees; slower repeats of failure reports; no LPs on voters | It committed. Churn stalled it for 41 s. After the zone was cut off, recoveries took 1.0 to 1.3 s, twice the longest silence timeout, so most were abandoned. Nothing was committed in the next 5.5 minutes, also after the cut and the feed had ended. |
| Also a timeout in proportion to the nodes, b7c387ca | See below. |

| Phase of the last run | Length | Lag p50, ms | p99, ms | The second build's p50 and p99 |
|---|---|---|---|---|
| Feed alone, once it had caught up from its start | 20 s | 456 | 1,061 | 500; 2,770 |
| With 20 planners | 60 s | 487 | 4,353 | 1,161; 18,226 |
| And churn | 60 s | 448 | 7,993 | 2,113; 15,356 |
| A starved node, a paused node and a backlog of 5 s, with the checker's clients | 65 s | 2,265 | 8,777 | 6,358; 40,971 |
| Two machines destroyed | 35 s | 2,704 | 4,966 | 3,416; 5,890 |
| A zone cut off for 30 s | 110 s | 35,047 | 73,047 | No recovery |

In the second build's run, we copied a profiler to two voters during the phase with planners, which may have caused its longest stall there.
In the last run, the lag was back at 2 s about 95 s after the cut began, with a part of the zone still absent. When the feeds then closed their 1,000 sources, the voters again
agreed on no coordinator, and still did not when the run ended 90 s later. **So neither the checker's audit nor `verify` finished, and no promise is shown to hold at this size.**
21 of 86 what-ifs ended, after 19 to 216 s; that load is above the cluster's capacity.

**What binds next.**

- The coordinator. It had 2% of idle time, with 52% in user mode, at 1,250 batches of updates a second. We got no profile of it. Relays that merge reports would take that work off it.
- Work that every node sends to the voters at the same moment: failure reports, requests to join, searches for a detour, and audit entries of closed sources. It peaks when the voters have the least time.
- The epoch. Any silent primary restarts all nodes, for 0.5 to 1.5 s. The model predicted that this needs takeovers, which are not built.
- Every node spends 4% of its core in `TailMemory::pack_excess`, which visits all 5,000 LPs.

### The rehearsal on 160

The same schedule ran on 160 machines first, at 75d57a47 with the fewer waves. The lag reached 4.1 s under churn, 5.9 s after two machines were destroyed, 5.0 s at the cut of a zone and 8.9 s at its return.
It then stayed near 1 s. Over 35 what-ifs ran at once, and restarted forever because loading a fork outlasted their timeout; that is fixed. The checker's audit did not finish, because its query of the whole plant timed out for 180 s.

## 500 again

**Question.** A model of the voters' cores now shows bounded work at 500 nodes, but it assumes the cost of a packet and of a handshake, and has no what-ifs, disks or stalls of hosts.
Does the same schedule now pass on machines, with a finished audit? 160 machines did not show the failure, so this needs the size at which it occurred.

One run of 3b3ee4db, which has the [bounds on the voters' load](voter-load.md), on 495 machines with 1,000 gateways and 1,000,000 readings/s. `takeover_timeout` was 1h, so unaffected primaries kept their terms through an epoch,
and the run cannot separate that gain from the other. The planners did not run during the faults, as they had before. **It is better, but does not pass.**

| Phase | Length | Lag p50, ms | p99, ms | b7c387ca's p50 and p99 |
|---|---|---|---|---|
| Feed alone | 60 s | 388 | 825 | 456; 1,061 |
| Churn | 60 s | 456 | 2,174 | 448; 7,993 |
| A starved node, a paused node and a backlog, with the checker's clients | 40 s | 720 | 6,095 | 2,265; 8,777 |
| Two machines destroyed | 30 s | 474 | 2,960 | 2,704; 4,966 |
| A zone cut off | 30 s | 1,433 | 13,024 | 35,047; 73,047, with the return |
| Its return | 30 s | 2,771 | 8,318 | |
| Afterwards | 20 s | 361 | 1,674 | |

The coordinator was idle for 53% of one profile, against 2% before; the node's process took 27%, and the virtual network most of the rest. No function had over 4%.
The feeds sent 301 million readings, of which 0.04% were refused as late. `verify` agreed on 1 s at 40, 175 and 205 s.

**What failed.**

- **The closes.** When the feeds closed their 1,000 sources, the cluster had no coordinator for about 50 s, and the closes failed after 30 s. It then recovered by itself, which it had not done before.
  The voters' logs that we kept end before that, so the cause is unknown. The model gives 1.7 s. It lacks the disks, and this network delays a packet by up to seconds if its peer was not addressed for 30 s,
  as is the case between most nodes and the voters.
- **The cut.** The zone was evicted within 2 s, and an epoch was active after 3.4 s. The lag still grew for 9 s more, in that epoch, without a silent node. The model does not show this, and we do not know the cause.
- **The return** took 14 activated epochs in 17 s. The coordinator then resigned, because seven peers had found it silent.
- **The audit** was stopped after 9 minutes of repeated queries. So again no promise is shown to hold at this size.

After the feeds had ended, a minute with 20 planners had a lag p99 of 2.3 s and 28 epochs, and 7 of 21 what-ifs ended.
