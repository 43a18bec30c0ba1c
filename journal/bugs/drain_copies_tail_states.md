# drain_copies_tail_states (open)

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
- **Not fixed.** No change was built; these were rejected on paper:
  - Prefetching states is the real fix, but needs a new protocol. A `HistoryCursor` is valid only while the source neither seals nor revokes, and
    it does both until it is fenced. A mistake there would corrupt history, and this fault costs only time.
  - Larger pages would make the seed pass, but not the last row, which has no added delay. They also use more of the send queues.
- **Test:** `tests/known_issues/scale/drain_copies_tail_states.py`. The simulator's check is unchanged, so a long run can meet this fault again.
