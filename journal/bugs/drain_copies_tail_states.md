# drain_copies_tail_states

- **Found by** the fault simulator: seed 100024573 at 0f12ce4.
- **Showed** as a commit lag above 2 s during a drain, without any fault.
- **Cause:** a node that gains an LP prefetches only the readings of its tail. It copies the states and events during the recovery, while
  commit is stopped, with one round trip for each page. The seed has a budget of 1 MiB and so pages of 4 KiB, instead of 256 KiB:
  one node fetched 62 pages, at about 13 ms each. With the smallest budget that a configuration allows, that seed passes.
- **The real system has the fault too**, with more data. The script runs six LPs near the limit of the event rate. Each figure is one run on a busy server.

  | `segment_duration` | Added round-trip time | Recovery | Highest lag |
  |---|---|---|---|
  | 30 s | none | 190 ms | 1.37 s |
  | 30 s | 10 ms | 695 ms | 2.42 s |
  | 30 s | 20 ms | 1,243 and 1,395 ms | 3.30 and 3.09 s |
  | 2 s | 20 ms | 286 and 271 ms | 1.87 and 1.83 s |
  | 240 s | none | 2,471 ms | 3.99 s |

  The relay that delays the packets may also limit their bandwidth. The time of the drain does not matter, because segments are staggered.
- **Fix:** new members copy the whole tail in the background, and [no node becomes a primary before it has the tail](../cheap-epoch.md#moves).
  The third row then had recoveries of 85 and 68 ms, and a highest lag of 1.74 s.
- **Tests:** `MemberChangeTest`, `PrimarySelectionTest`.
