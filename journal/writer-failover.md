# How a writer routes and retries

## Problem

Every holding source stalls the whole plant while it is stuck. With 80 or 1,000
gateways, the stall after a failure is that of the unluckiest one. A killed node
resets its connections, but a paused or cut-off node says nothing.

## Routing

A gateway sends one request for each flush, to the primary of most of its readings,
and that node forwards the rest. The watermark rides in the same request. One
request for each primary would need a second round trip for the watermark, which may
follow only after the others are acknowledged. So another primary gets its own request
only from 250 readings on. That threshold is a guess and was not measured.

The synthetic gateways own consecutive LPs, so a node of the large plant sees about
one connection and 10 requests/s.

Three costs at 1,000 nodes were found by arithmetic, before any such run:

| Cost | Change |
|---|---|
| 40 shards fetch the plant file (250 MB) from the one node in `--url` | Fetch from a random member |
| Each shard polls the routing, over 100 KB, every second | Every 10 s, and every 0.5 s for 3 s after a failure |
| Random retries leave idle connections to every node | Close them after 30 s |

Each shard simulates the whole plant, so that shards agree without talking. One of
30 shards of the large plant, against a server that only acknowledges, took 0.2 of a
core, 2.1 GB at the peak, and 9 s to start.

## Retries

A request is idempotent, so the writer *hedges*: it leaves the first attempt open and
starts another on a different node. Abandoning attempts at a timeout would never finish
on a cluster that is merely slow. The delay is at least four times the smoothed
latency, and grows with the size of the body.

Eight local nodes, two of them paused, 40 gateways, `failure_timeout` 500 ms. The
variants ran in turn on the same eight pairs of nodes, on a busy machine. Nothing was
refused in any run.

| Variant | Longest stall, ms: median (range) | Retries |
|---|---|---|
| Hedge after 250 ms; any failure avoids a node for 2 s | 903 (762-1029) | 42-105 |
| The same, but a 503 avoids a node for only 200 ms | 941 (561-1009) | 48-81 |
| **That, and hedge after 100 ms** | 809 (753-918) | 131-210 |

The guess behind the second row was that in a failover every node is soon suspected,
and the one suspected longest ago, which is tried next, is the paused one. That can
happen, but the change alone gained nothing measurable. It stays because it costs
nothing. The shorter delay gained about 100 ms, and cut the spread.

The worry about it was a storm of retries under overload. Five nodes on one core at
300,000 readings/s (lag over 1 s), three runs each: 0, 11 and 1 retries at 250 ms, and
0, 6 and 20 at 100 ms. The smoothed latency takes over before the minimum matters.

## The standby

The cluster now replaces a silent primary after 150 ms, so a request must already wait at a live node by then. Both writers send it to the primary's
*standby* after 25 ms, and to a third node 100 ms later. The Python writer had abandoned each attempt after 500 ms, and refreshed its routing only then.

| Question | Choice | Rejected |
|---|---|---|
| The second node | One standby for each primary, also while that is avoided | A random node for each request: each needs a handshake, and registers the hold with the coordinator. |
| How does a writer learn of new primaries? | Each response names the epoch, and the writer fetches the routing from that node. | Naming the primary, as rule 17 says: a batch may have several. Polling every 0.5 s after a failure, as before: it misses planned moves for 10 s. |
| Other requests | They still wait 100 ms. | 25 ms for all: a new TLS connection can take that long, and its node would be avoided for 2 s. |

**After a failover, commit waited for the writers.** A log of the limiting source showed one gateway's watermark standing for up to 180 ms after the new epoch had begun. A writer
starts its next round only after the last verdict, and a refusal needs a commit and a write to the late archive. So while a round is overdue, each flush now also sends its watermark
with a copy of every undecided reading, up to 4,000. Replacing the round by that request would never finish on a slow cluster. The Python writer still needs the second round.

An attempt that has lost now runs to its end. Closing it cost a handshake for each gateway and epoch, and left a primary that had answered second avoided for 2 s.

Each node that answered counted the refusals, so a hedged request doubled them. Copies now have a header and are not counted. Matching the copies across nodes would be exact, but needs unbounded memory.

A hold is registered through both trees, and the first reply counts.

## Backing off did not prevent a collapse

Past the nodes' memory limit for unsealed readings, ingest collapsed, and retries were
the suspect. A delay of 1 s for each MB after a 503 changed nothing, and was removed.
Five nodes with 192 MiB each, 150,000 readings/s for 22 s, three runs each: 532,000 to
564,000 refused without it, and 500,000 to 544,000 with it, at about 2,200 retries in
all six runs. The lag reached 12 s in each, which is past `max_hold`: so the holds
expired, and that is why readings were refused.

## A test that could not fail

With the limit on the watermark removed from the writer, the end-to-end test of a
12,000-reading MQTT backlog still passed. `reading_writer_test.cc` now checks at each
request that no undelivered reading is at or before its watermark, and fails with that
change.

## A stall of the whole cluster

A writer avoided each node whose attempt was overdue. While commit stood, that soon included the primary and its standby, so all further attempts went to random nodes.
Each cost a handshake with the writer, another with the primary, and a registration of the hold with the coordinator. With 1,000 gateways that load caused the next epoch:
nodes took 0.5 to 0.75 duplicates for each new reading, and a stall of 300 ms became one of up to 5 s.

| Rule | Reason |
|---|---|
| A node is avoided only once a later attempt has overtaken it. | A delay that all nodes share says nothing about one of them. |
| Each attempt goes to the standby of the last one's node, and the delay doubles from the third on. | Those nodes are neighbors, and have their connections. |
| A watermark that is sent ahead has no copy of a late reading. | Its verdict would wait for the same commit, and be archived again. |

Not built: an interim response by which a node says that it is alive, which would avoid every hedge in such a stall. A node that is cut off would send it too.
Also rejected: a request of their own for late readings, because a resend depends on the order in which a sensor's readings arrive.
[The figures](tail-tolerance-machines.md#160-machines-again) are for the C++ writer. The Python writer has at most three attempts, and was left as it is.
