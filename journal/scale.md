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
