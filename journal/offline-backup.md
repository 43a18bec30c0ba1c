# A backup from the disks of stopped nodes

## Problem

With nodes 0, 2 and 4 of 24 destroyed, every LP had a copy, but the register had no quorum, so nothing could be read.

## Options

| Option | Verdict |
|---|---|
| Force a new register from the surviving voters | Not built. A voter's value may never have been chosen, and a wrong command would fork a cluster that is only cut off. |
| Start the nodes in a read-only mode | Not built. Every query would need a second definition of the commit point. |
| **Read the disks in one process, and write an ordinary backup** | Chosen. The restore, with its new cluster id, exists already. |

## What counts as proof

- A sealed segment is committed.
- A log shows the commit points that its node was told.
- A register's value counts if three voters have accepted it, or a later one of that ballot. So do the ends of earlier epochs.
- Any other value supplies only its batch counts, for the times that are otherwise known to be committed.

`Replica::has_history` decides whether a tail covers such a point, as in a recovery. The node's own `ReplicaStore` replays and seals the log, on a
storage that discards writes, so old formats, spans and migrations need no second reader.

A sealed segment does not store its end, and a switch that the surviving geneses lack would have ended it early. So the backup ends no later than
the last committed tail, or the begin of the last segment.

Opening a database salvages and converts it. A read-only mode would repeat both, so the command opens a copy without the segments.

## Checks

At the end of each fault phase, the simulator reads a random subset of the current and the old disks, and compares each LP's last proven state with the
sequential replay. Without faults, all disks together must have everything through the highest commit point that a client has seen.
