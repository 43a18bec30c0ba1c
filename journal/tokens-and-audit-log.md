# Tokens on all nodes, and the audit log

## Problem

An integrator's trial found that a token had shortened the retention and edited the plant, and no log named it. A revoked admin token still
worked on a node that had not been reloaded, because each node knew only its own `token-hashes.json`.

The goal: once a revocation has returned, no node accepts the token for a modifying request, and each such request that took effect, except readings,
is in a replicated log. Readings must neither get slower nor depend on the voters from one second to the next.

Only the chosen design was built. The other options were rejected by the reasoning below, without measurements.

## Where the data lives

| Option | Verdict |
|---|---|
| The control register | Ordered, but the whole state is rewritten in each epoch, so it cannot hold a log. |
| Readings in an LP's log | They would expire with `retention`, which the audited request can shorten, and need a commit point that advances. |
| A grow-only set of audit entries, from which the tokens follow | An entry precedes its handler, so a refused request would have to be validated again by each reader. A node would need the whole log for its tokens. |
| **One sorted table on the voters, with rows whose version only grows** | Chosen. A token's row has the version 1, and 2 once revoked. An audit row has 1 before the handler, and 2 with the status. |

Rows merge in any order, so there is no leader and no tombstone. The tokens sort first: a restarted voter has repaired them after its first window of 512 rows, however long the log is.
Each key of the database becomes a file, so rows are stored in pages of up to 64. A page covers the keys up to the next page, which makes a lost or outdated page an ordinary gap for the repair.
After the first pass, a voter compares one window every 5 s, so the cost does not grow with the log.

A revocation names the hash and not the name. Otherwise a name could never be used again, and new credentials would start with a revoked `admin`.
A grant has the ID of the credentials, so new credentials still replace all tokens, and a restored copy for tests accepts no token of the plant.

## One quorum

The what-if store and the late archive each counted replies and confirmed the epoch. Both now use `VoterQuorum`, as the table does. Their stored data and repair stay:
results are megabytes with a fence, and late readings have their own compressed pages, so neither fits rows. The series claims keep their rounds, since they vote on values and run below `TwinService`.

The late archive's rule for reads, three repaired voters or all that are not declared lost, would be a hazard here. If one voter fails right after a cold start, no voter
ever becomes repaired, and no node could check a token until an operator declares it lost. The table also accepts a majority once the other voters are evicted. With f voters away, at most
2 - f of the others have lost data, and at least 3 - f of them have acknowledged each write.

## Readings

| Option | Verdict |
|---|---|
| Ask the voters for each request | Used for the other modifying requests, in parallel with the audit write. For readings it adds a quorum round, and stops them with the voters. |
| Only poll, or only push | A node that is cut off accepts a revoked token for as long as that lasts. |
| **A lease** | Chosen. A node copies the tokens, and trusts them for 18 s from the start of that copy. A revocation is pushed to all nodes, and waits 20 s for one that does not answer. |

At first each node renewed its lease at all five voters, every 2 s and every 20 ms after a failure. [That stopped 500 nodes](scale.md#500-with-zones-and-cheap-epochs).
Now only the coordinator does so, each second, and every other node borrows the rest of its parent's lease in the commit trees. Requests wait for that one renewal.

A node that confirmed a revocation, and was then wiped and restarted, could borrow a lease from a parent that the revocation had not reached.
So the first lease of each incarnation is from a read of the voters that begins after its request. That also covers an added node, which had a rule of its own.

| The first lease | Verdict |
|---|---|
| From the voters | The load that stopped 500 nodes, at each cold start. Not built. |
| The first periodic one that is new enough | Readings wait a second for each level of the tree. Not built. |
| **The request passes up the tree** | Chosen. Each node has one such request outstanding for all its children. |

The lease trades the length of a tolerated outage against the duration of a revocation while a node is down. The entry of a removed machine counts as such a node.
A reading's path gains one map lookup and one clock read.

## Requests during an outage

Declaring a node lost is how an operator restores the quorum, so it cannot require one. The same may hold for settings, drains and upgrades. These send their entry and their token check,
merge whatever any voter replies, and proceed after 250 ms.

At first the node kept such an entry in memory for 10 minutes. An upgrade restarts its node, so it always lost its own entry. Now the entry is durable in the node's `TableOutbox` before the handler runs.
A request that the voters answer in time writes nothing there, so a frozen or full disk does not delay it.
A disk that still has the previous release's format is not written, since the request may be the way back to that release, which has no audit log.

## Cost

Five nodes with TLS on one shared machine with a load of about 55, the example plant, one client; three alternating runs of each program.
Medians of 1,000 requests with one reading and of 60 with one order. The CPU time is that of the receiving node's protocol thread, with its other work.

| | Before | After |
|---|---|---|
| Request with a reading, ms | 1.67, 1.59, 1.58 | 1.58, 1.59, 1.38 |
| CPU time for it, µs | 386, 407, 409 | 372, 420, 373 |
| Request with an order, ms | 2.78, 3.00, 3.24 | 4.58, 3.82, 3.78 |

The log is never shortened. An entry has at most about 1.3 kB, and each of the five voters stores it.
