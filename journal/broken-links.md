# Choosing whom to evict under partial cuts

[One failure detector](failure-detector.md) has replaced these rules.

**Problem.** With the coordinator cut from two nodes, and a third link cut elsewhere, commit stopped for
good although three nodes were fully connected (`partial_cut_stall`, seed 4047995). The old rules were
six heuristics, each added for one seed: a greedy cover of the links that had just failed, weights from
earlier ones, "try the other end when blocked", and "resign after the grace period". Each forgot a link as
soon as it evicted an end, and a blocked cluster readmitted everyone, so it cycled.

**Options.**

| Option | Result |
|---|---|
| One more rule: resign when blocked for lack of nodes | Would fix this seed. It leaves the case in which a cut-off coordinator runs with a full-disk node as its third replica. Kept only as a fallback. |
| An all-pairs probe before each epoch | A million probes on 1,000 nodes. Not built. |
| Remember each broken link until a probe crosses it, and compute the cheapest vertex cover exactly | Chosen. |

The knowledge only grows while the cuts last, and the faulty machines are a cover, so the search ends
after a few epochs. With at most four nodes in a cover, the exact search is 16 passes over the links. The
relayed call of [cold-start.md](cold-start.md) made two things possible that a coordinator could not do before:

- It tests a link between two *other* nodes, by a ping through one to the other. An evicted end no longer
  has to be readmitted, and stall the cluster, to find out whether the cut has healed.
- It tells a dead node from one that only it cannot reach. If a cover that contains the coordinator is
  cheaper, it resigns.

In `partial_cut_stall` the cluster commits again before the first sample at 7 s, and stays in one epoch.
A scripted test runs 18 combinations of two partial cuts.

**Mistakes on the way.**

- A probe always went from the lower index to the higher. A restarted node does not know the address of a
  node that was added later, so that link stayed broken for good (seed 365). Probes now alternate.
- A restart was recorded as a failure of each link to that node. Only nodes that kept running count.
- The scripted test for seed 3036 restarted a crashing node at once, which the simulator never does. It
  passed every probe and failed every recovery, so nothing committed. Two restarts within a second now evict it.

## The pause after an epoch change

Every new epoch held the commit point for one `lateness`, so that writers which the recovery had delayed were
not refused. With the default of 1 s, each drain took the lag past 2 s while the cluster was healthy. After an
interruption shorter than `failure_timeout`, those requests still wait in their nodes and are retried within
50 ms, so the pause is now 200 ms. The highest lag over six drains and undrains fell to 1.29 s. Dropping the
pause entirely would refuse those readings, and scaling it with the stall doubles every stall.
