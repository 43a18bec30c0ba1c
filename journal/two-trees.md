# Two trees whose relays never wait

**Problem.** Waves, reports, grants and watermarks used one tree. Each inner node merged the reports of all its children before it answered.
So a stalled relay stopped commit for its whole subtree, and every wave waited for every node, also for those that are no primary.

## Design

Each node has a path to the coordinator in each of two trees, and a relay of one tree is a leaf of the other. The root has five children in each, and a relay 16.
Up to 11 nodes therefore need no relay, 91 need one level of relays, and 1,000 two.

| Question | Choice | Rejected |
|---|---|---|
| Who merges reports? | The coordinator. Each node's update travels unchanged. | Merging in the relays: sums cannot be deduplicated across two trees, and a relay would have to wait for its children. |
| Duplicates and losses | Waves and updates are numbered, and only the next one counts. After a loss in one tree, the other delivers the missing message and its successors. | A buffer for later messages, which gains only if both trees fail at once. |
| Whom does a wave await? | The primaries. Each other node contributes its latest report, and counts as lacking a segment until its first. | All nodes. Only the close of a source, and a read that a wave confirms, still need that. |
| The notice that a late reading's time is committed | Each relay remembers which child awaits which time. | A direct message, which needs a connection from the coordinator to every primary. A broadcast of each commit: 160 packets on 80 nodes. |

## Cost

Packets sent and received each second, on 80 scripted nodes with one gateway each, in virtual time: 420 at a leaf, of which the trees cause 104, and 1,323 at a relay, of which they cause about 900.
On 80 overloaded local nodes, one run each, the median node went from 282 to 423 and a relay from about 900 to 1,400. That includes the two further members of each log.
At 1,000 nodes the coordinator parses about 100,000 entries a second, by calculation; that was not measured.

**Rule 13 is not needed in stage 1.** In-flight counts are wrong only when one group restarts alone. Catch-up keeps them anyway, so removing them from the live
timeline would delete no code. They remain the way to commit while a primary has suspended its grants.

## Pacing at 160 nodes

Under the large plant's load, a relay received and sent 4,500 packets a second, the coordinator 3,600 and a leaf 1,450. Grants often trailed, so there were 77 waves a second.
One run on 160 machines changed the variant every 10 s. Cells have the three periods of each.

| Least interval of waves; mean interval of a node's updates | Lag p50, ms | p90, ms | Packets of a relay | Of the coordinator |
|---|---|---|---|---|
| 10 ms; 8 ms, as before | 313, 250, 238 | 515, 363, 389 | 4,300 | 3,600 |
| **30 ms; 8 ms** | 263, 274, 243 | 375, 488, 300 | 2,900 | 2,700 |
| 30 ms; 20 ms | 296, 292, 316 | 1,155, 458, 461 | 2,600 | 2,700 |
| 60 ms; 30 ms | 337, 357, 412 | 424, 470, 822 | 2,000 | 2,100 |
| 100 ms; 20 ms | 307, 366, 340 | 351, 584, 502 | 1,900 | 1,900 |

Fewer waves save a third of the packets at no visible cost, while fewer updates add lag at each level. Waves are now at least 0.2 ms apart for each node, up to 50 ms.
