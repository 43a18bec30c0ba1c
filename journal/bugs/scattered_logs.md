# With zones, some nodes were members of over 100 logs

- **Found** in the samples of a run of the large plant on 160 machines in three zones.
- **Showed** as nodes 5 to 8 with 2 to 17% of idle time, against about 35% on the median node. They spent 47% of the core outside the node's process, mostly on packets, against 26%, and were often found silent.
- **Cause:** the placement balanced replicas one LP at a time, each to the node with the fewest. A primary has one log for each distinct list of members, and sends each history batch to all of its logs.
  The 32 LPs of a home so got up to 32 logs. That happened beside the control nodes, which leave a gap in the ring, and beside each evicted node.
- **Fix:** above 128 nodes, or from 32 nodes with 16 LPs for each, the LPs that have the same home and replicas move together.
- **Test:** `ZonesTest.ALargeClusterKeepsTheLpsOfAHomeInFewLogs`.
- **Cost:** a node can hold the replicas of four homes while others hold three, as it does without zones after a failure. Smaller clusters keep the even split, which was tried without a limit and put 20 instead of 16 replicas on a node of the reference plant.

The most logs of one node, by the placement alone, with 5,000 LPs:

| | 160 nodes, before | Afterwards | 1,000 nodes, before | Afterwards |
|---|---|---|---|---|
| Healthy | 70 | 6 | 17 | 6 |
| One node evicted | 104 | 7 | 18 | 6 |
| The worst of 60 epochs with evictions and demotions | 141 | 10 | 27 | 10 |

In the model of 160 nodes with a core each, node 6 was the busiest, at 64%, and after the death of node 81 its neighbor, at 72%. With the fix, a relay of the tree is the busiest, at 48%; the median node has 12%.

A cluster that has scattered LPs already keeps them, since a placement moves no replica without a gain in balance.
