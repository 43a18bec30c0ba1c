# Which series of line protocol a sensor belongs to

## Problem

Each node remembered in memory the first series that reached a sensor by a short name. Two agents
that wrote `Temperature` for different ovens to different nodes were both accepted, and after a
restart the other oven could be first.

## Options

Only the last was built.

| Option | Flaw |
|---|---|
| Refuse every short name on a line with tags | Refuses the ordinary Telegraf line. |
| Let the sensor's primary remember the series | Lost at a failover, unless it enters the log and every checkpoint. |
| Keep the bindings in the control register | Up to one entry for each sensor, in a record that every recovery carries. |
| **A write-once key for each sensor on the control nodes** | One round and a second parse for a request with a series that is new to its node. |

## Decision

A node sends its claims to all control nodes. Each keeps the first claim for a sensor and replies
with it once it is durable. A claim holds only if no reply of the first majority contradicts it.
Majorities intersect, so two series cannot both hold. They can both lose, if they arrive
together; that is a real ambiguity, and the refusal asks for a tag map.

The first idea was to let the earliest claim win, so that one always does. But a delayed earlier
claim would then win after a later one had been confirmed and cached, and both would be stored.

A claim goes to all five nodes and is not repaired. It is forgotten only if a whole majority lacks
it, which takes three nodes that missed it or lost their disks.

A restart used to be the way to give a sensor to a new device. Now a claim carries a hash of the
tag map and `ignore_fields`, and a claim with another hash replaces it.

Three of these statements proved wrong or too weak; see [bugs/series_claims_lost](bugs/series_claims_lost.md).

## 60,000 claims

The lines of `examples/telegraf.conf` create a claim for each sensor. Each claim was a file that every read opened. After a start, each node
confirmed each sensor in two quorum rounds, and each control node reread all claims of four peers.

A control node now keeps its claims in memory, and stores them in pages of 256. It answers a claim that equals a confirmed one without a round,
and copies a peer's claims only if their digests differ. These three changes were measured only together.

| Sender and build | Highest lag through a restart of all nodes, s | Refused of 1.1 million |
|---|---|---|
| Telegraf format, 7ffd00f | 16.6, 15.9, 16.4; the run ended 15 s after the restart | 0 |
| With those changes | 3.0, 3.2, 3.9 | 0 |
| Also without a second parse if all claims hold | 2.7, 2.6, 2.8 | 0 |
| `feed --allowance 500ms` | 2.5, 2.9, 2.4 | 226 to 269 |

The third row ran last, at a load average of 11 to 19. The others alternated, at 20 to 29. docs/performance.md has the commands.

Not built: loading all claims into every node at its start, which would cost 80 listings although Telegraf writes to five nodes. A node that is
no control node so still needs two rounds for a series that is new to it, but they no longer touch a disk. Pages by hash were rejected because 500 new
claims would rewrite nearly all of them.

The first version moved the single claims into pages at its start, when 7ffd00f may still open the disk. After each node had started alone, that release
accepted a second series. The move now waits for the first write, which follows a peer's message.
