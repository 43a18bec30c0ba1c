# Zones

## Problem

Machines are listed room by room. An LP's replicas had consecutive indexes, and the voters were nodes 0 to 4.
On 24 nodes, a cut of the first eight stopped commit, and the destruction of the second eight lost history.

## Voters

The genesis names them, and they never change. A running cluster moves a vote by replacing its machine, which the
register already supported. Joint configurations would avoid that step, but need a new protocol and model.
The choice is the first nodes by index with at most two in a zone. A round robin over the zones would change with
appended entries, and a restore could then choose a node that was removed.

A crash vector lists its voters. The first version converted its lookups but not its merge, which counted from 0. Every
test without zones passed, and 12 of the first 20 simulator seeds with zones crashed.

## Placement

| Option | Verdict |
|---|---|
| One ring in which the zones alternate | Not built. While half a zone is absent, its next node gets all of that half's replicas. An added node shifts the ring, and with it many replicas. |
| Always three zones | Not built. With 36, 36 and 8 nodes, each of the 8 would hold 50 of 1,200 replicas, against an average of 15. |
| Keep the previous replicas, and balance them | Not built. A node that restarts would get other LPs, and copy their whole history. |
| **Keep home backups in the configuration, and substitute for absent ones** | Chosen |

Both levels use `PlacementPolicy`: keep the eligible nodes, complete the group along the ring, and move replicas to nodes with fewer.
The limit for one zone is the lowest that keeps every node within 5/3 of the average, which is what disks are sized for.
Home backups span two zones at any cost.

With 400 LPs on 80 nodes, no node has more than 16 replicas in five layouts. After the loss of 27 nodes, exactly their 400
replicas move, and no survivor has more than 23. A drain or a join moves at most 30.

## The tiebreaker

It is the only node outside two zones. An explicit field would be one more thing to forget, and the small machine would then get a full share.

## Detection

More than two absent nodes used to mean that machines were still starting, so a recovery waited for `grace_period`. One zone no longer does.

A coordinator evicts a zone if no four nodes cover the broken links. No simulator seed has yet failed without that rule.

At first, a coordinator resigned for broken links unless it reached a whole zone only through relays. With 60% of the links between
two zones cut, every voter found itself the cheaper loss. They resigned in turn, and 11 real nodes committed nothing until the cut
ended after 42 s. The exception also kept a coordinator whose remaining nodes included a full disk.

| Rule | Scripted runs without steady commit after 15 s, of 24 |
|---|---|
| Stay only for a wholly unreachable zone | 16 |
| **Stay if one other zone covers the links, and three healthy nodes remain** | 0 |
| Also resign if only the own zone covers them, and prefer a zone to a cover of three or four nodes | 0, so not kept |

With 15% or 35% of one zone's links cut, the broken links are found one recovery at a time. The lag peaked at 2 to 13 s in 28 scripted runs.

Two nodes that reach no coordinating voter also made the voters resign in turn, with or without zones, although commit advanced in each
term. A voter that has resigned before now stays. One pass through the voters took up to 85 s, so this has no time limit.

On 24 idle local nodes in three zones, with other work on the machine, commit resumed 0.09 to 0.11 s after the kill of a zone,
and 0.45 to 1.45 s after its pause, in three trials each.

## The lag under load

The checker lost one zone of nine local nodes by each fault, with the reference plant and load. No run had a wrong answer, or refused a holding source.
Cells are the highest lag in seconds, from a loss to its repair.

| Machine | Layout | Losses | Cut | Pause | Power loss | Erased disks |
|---|---|---|---|---|---|---|
| Load averages of 150 to 190 | Three zones | 4 | 4.39 | 0.77 | 23.95 | 2.26 |
| | The same seed again | 4 | 1.12 | 0.81 | 0.81 | 1.33 |
| | Two zones and a tiebreaker | 4 | 0.95 | 1.67 | 1.44 | 1.81 |
| Load averages of 50 to 115 | Three zones | 8 | 4.11 | 5.07 | 2.15 | 1.17 |
| | Two zones and a tiebreaker | 8 | 5.75 | 6.62 | 5.11 | 6.37 |
| Idle, 12 cores for each layout and one disk | Three zones | 12 | 1.44 | 1.44 | 0.60 | 1.16 |
| | Two zones and a tiebreaker | 8 | 1.53 | 1.53 | 0.80 | 2.26 |
| Idle, 16 cores, with concurrent syncs and one epoch for a zone's evictions | Three zones | 16 | 1.35 | 1.35 | 0.59 | 0.72 |
| | Two zones and a tiebreaker | 16 | 1.72 | 1.74 | 0.78 | 0.81 |

The 24 s did not recur, and that run's logs were not kept. In another run at a load average of 160, starved nodes were relieved in turn for three minutes after a power loss,
with recoveries of up to 2 s and a lag of up to 6 s. We take that for the cause.

Two zones are slower by design. A log has four members, so a loss leaves it without a quorum: there is no demotion, and a third node must copy each tail before commit resumes.
A returning zone likewise copies its tails first. Those recoveries took up to 320 ms in the last run. To keep the three survivors as members meanwhile was not built:
a loss of their zone would then stop commit for the whole repair.

## The simulator's bound on the lag

The simulator requires a lag under 2 s after the first loss of a zone. After a seed had failed, it waited for such a lag before the loss, on the guess
that a catch-up was in progress. That wait could hide up to 60 s of lag in a cluster without faults, and seed 267 failed with it. There a new epoch was active after 0.35 s,
but a holding gateway drew paused nodes, five of nine, until it lost its hold. A gateway may also pause by itself for 1 s.

So the test was wrong, but not in that way. The wait is removed. While a zone is lost, a gateway has no pause of its own, and tries no two lost nodes in succession.
At first that applied only until the lag was checked, and in seed 756 a gateway then drew cut nodes for 4 s and lost its hold.

## A wrong answer that needed no zones

A seed that cut off two nodes during three plant edits returned 116 of 118 readings. A node that had missed the switches
computed a segment's bounds from its old layout, and compared its switches with the query's only in a later step. By then it had
rejoined and learned them. It now also compares them before it computes the bounds.
