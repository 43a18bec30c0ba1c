# Releasing a copy

## Problem

An independent check lost 30 s of committed history with two faulty machines, five times in five. Replica 2 was cut off just
after the commit that ended a segment. Replicas 0 and 1 sealed the segment, the new replica got only the tail after it, and
both disks were erased before the background copy ran. Node 2 returned with an intact disk, and dropped its tail as outdated.

Our rule had been about sealed segments only. We had reasoned that an evicted node is one of the two faults, so that this was
a third. But the node had no fault: its peers had lost their links to it. The simulator had found the same schedule through
staggered power cuts, and we had stopped it from injecting that (19c7398). Both of its exemptions are gone.

## Options

The node cannot simply seal its tail: the end of it may have been voided by the recovery that it missed.

| Option | Verdict |
|---|---|
| Install every missing segment before activation | A failover would take as long as a repair. Not built. |
| Seal as far as the node was told of commits | Fails the reproduction, in which the cut precedes the announcement. Not built. |
| Keep the tail, and compare its end with the next segment's checkpoint | Needs that checkpoint from another node, and the tail pins the log and blocks its own replacement. Not built. |
| List each epoch's final commit point in the configuration | Chosen. Sealing is local, and the segment then falls under the existing rule. |

An end is dropped from the list only after history was complete in a later epoch, and the newest 64 always stay. The incomplete
last segment of a tail is not kept: all three replicas of the next epoch had it durably before the activation.

Writes are durable in order, so no wait separates the sealing from the deletion. That also made a sync unnecessary, with which
a former replica had answered each fence.

## The check at each deletion

`CopyChecker` replays the simulated disks with code of its own, before and after every batch that erases or replaces history.

- In its first 300 seeds it found a second loss, beyond the fault model. With all control nodes on old disks, a node that knew a
  later commit point stopped the cluster, but by then an old primary had already truncated that node's replica. A fence now
  returns the commit point that its node was told.
- It then reported tentative history on old disks as lost copies. Such history is no copy, since a lost batch may have revoked
  it. Two attempts to infer that from the order of log records failed, because a restart appends to the old log and a seal
  rewrites the tail. Comparing batch counts with the highest that the disk ever had works.

`spec/release.pml` has the rule, and six broken variants that each lose the segment or seal a voided one.

## A log that loses only its last record

That leaves no gap, and so looks like an old disk, which is how recovery treats it: after a restart it reads all three replicas.
An acknowledged reading is lost only if all three disks lose it, which is beyond the fault model. We changed nothing.
