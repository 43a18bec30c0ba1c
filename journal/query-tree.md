# Whole-plant queries over a tree

## Problem

The node that got a request sent one call for each LP, to all nodes. At 950 nodes the first
summary on a node opened 949 connections and could get 503 ([scale.md](scale.md)). A call had a
timeout of 1 s, after which it was repeated on the next replica while the first still had it
queued. So a backlog of 1 s multiplied the work.

## Options

Only the last row of each table was built. The others were rejected by the reasoning given.

| Tree | Verdict |
|---|---|
| The commit tree | No new connections, but every result passes the coordinator, which is the busiest node. It does not exist between epochs, when history must stay readable. |
| One fixed tree for all roots | Each of its ten top nodes gets a connection from every root, and a tenth of all traffic. |
| Ten ranges of nodes, recursively; the caller's index selects the head of each range | The union of all trees is a butterfly network. With all of 1,000 nodes as roots, `QueryTreeTest` bounds the height by 3 and a node's peers by 80. Up to ten nodes, it is the earlier direct fan-out. |

| Transfer | Verdict |
|---|---|
| One call for each subtree | Its timeout must cover the slowest backlog below it, and the reply is unbounded. |
| Pushed chunks with credits | Needs separate messages for liveness and flow control. |
| A cursor that the parent reads in pages | The next call is the credit, an empty page the heartbeat, and a missing call ends the lease. A small query is still one call and one reply on each edge. |

| Merge | Verdict |
|---|---|
| Commutative, in order of arrival | Alarms with equal times are listed in LP order. Each result would need a sort key to keep the answers the same. |
| Associative, of consecutive LPs only | A node holds consecutive LPs and a subtree consecutive nodes, so a subtree yields about one result. After a failure there are a few more. The root knows exactly which LPs a result covers. |

Summaries, alarms and part searches merge. Maps, KPIs, diagnostics, exports and forks have an
entry for each object, station or reading, so they are only concatenated.

## Failures

Inner nodes never retry. They report the failed child and go on. When the tree has finished, the
root assigns the segments without a result to the replica with the fewest failures, and makes
failed nodes leaves. One place decides, so no LP is counted twice, even if an inner node dies
between two pages. The price is that failures at different levels are found in turn, each after
one call timeout.

`/v1/refusals` uses the same tree, with one item for each node. The reachability probe of an
unhealthy status still calls every node: it reports which nodes answer this one, and must do so
within 500 ms when most are down.
