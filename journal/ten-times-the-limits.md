# The overload cases at ten times their trigger

**Question.** Do the fixes for backlogs, handshakes, long tasks, followers and memory still hold, or refuse cleanly, at ten times the load that showed each bug?

Each row is one run, on 32 cores that other programs shared. The load average was 70 to 260, so a pass means more than a failure.
After each overload the clients stopped. Unless a row says otherwise, the lag was then under 2 s within a second, and `verify` agreed.
The peak is the highest resident memory of a node, with a budget of 512 MiB.

| Case | Trigger | Result | Peak, MiB |
|---|---|---|---|
| A gateway's backlog | 450 s | Commit stood still for at most 0.9 s. One node was evicted or relieved, at a load of 167. | 463 |
| Clients without a token | 35,000 | 335 answers in 10 s; the other attempts were dropped | 296 |
| Polls of status | 4,000 clients | 40% fail. The lag reached 1.8 s, and 9 s in a run on other cores, where it returned only when the stopped sources' holds had expired. | 173 |
| Event followers of one node | 10,000 | A lag of 1.2 s, and no epoch | 436 |
| Followers that resume | 5,000 | All caught up | 406 |
| Event clients that read nothing | 80 | Other queries got 200 | 167 |
| Small inventories | 80 clients | [71 got no response](bugs/inventories_wait_without_limit.md). After the fix: 200 or 503, and a lag of 1.0 s. | 181 |
| Queued inventories | 240 | 400 or 503 | 196 |
| A wide inventory | 80 MiB | 413 | 41 |
| Wide order tables | 20 | Other requests got 200 | 49 |
| A what-if's changes | 18,000,000 values | 429 | 153 |
| Trends | 30 rounds of 1,800 | 200 or 503 | 270 |
| Station KPIs | 400,000 rows | 400 | 72 |
| A faster line with 100,000 orders | An interval of 500 µs | 400 | 184 |
| Events of a large buffer | 100,000 parts, the limit | A lag under 2 s | 200 |
| An inventory of the whole plant | 197,210 bodies, near the limit | **[A lag of 88 s](bugs/plant_inventory_stalls_commit.md)** at a load of 160. It returned by itself. | **947** |

## What the machine could not show

- **15,000 reconnecting senders** did not all connect within 120 s, so no node was restarted.
- **50,000 LPs on 12 nodes** did not become healthy. The lag was 300 s when the run ended, and `verify` timed out. The load was 134, and the cause was not examined.
- **Closing sources** and **losses with a large plan** did not run at ten times. A source has at most 100,000 planned orders.

## Closing sources and the backlog on a loaded host

Both had failed on a loaded host after the rules for [saturation](saturation.md) were added. That build passed both at a load of 20 to 30:
1,990 closes took the lag to 3.9 s, and a backlog of 45 s stalled commit for 1.8 s.
On a quiet machine, the closes reached 3.0 to 3.9 s in three runs each of that build and a later one.

At a load of 261, a later build reached 58 s with the closes, and all feeds failed. No node logged saturation. The five voters, which that case confines to two cores,
got 3 to 18% of a core each. So the host explains that failure. The backlog's earlier failures were not reproduced at 45 s, and have no confirmed cause.
