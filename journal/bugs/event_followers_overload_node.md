# Many event followers overloaded a node

- **Found by:** an independent model-run test.
- **How it showed:** A few hundred followers saturated a node's protocol thread, and it was evicted repeatedly. Of 500 that resumed after 8 s, about 450 never caught up.
  Seven clients that read nothing made the node refuse all other reads of events and losses.
- **Cause:** Each window was formatted for each follower, for all in one task, outside any share. A follower more than 5 s behind ran its own whole-plant queries.
  Each such window kept a reservation of 16.8 MB while its client was blocked. A stream also kept the response quota of its first chunk.
- **Fix:** `FollowerScheduler` delivers in turn within 10 to 40% of the thread, several windows in one chunk, from a cache of texts. It refuses new followers once deliveries wait 250 ms, and ends those that wait 1 s.
  `EventBacklogReader` reads one window at a time for all followers that are behind, and recent windows are kept by size. A window's reservation shrinks to its events,
  and blocked clients together keep at most a sixteenth of `memory_budget`.
- **Test:** `FollowerSchedulerTest`, `EventBacklogReaderTest` and `HttpServerTest.StreamReleasesTheQuotaOfItsFirstChunk`.
- **Cost:** Followers with distant cursors on one node catch up in turn. A slow client beyond that sixteenth reads its window again after each chunk.
- **What failed:** A fixed share of 40%. With the handshakes of refused clients the thread was at 87%, and on a contended core the node was still evicted in three of five runs.
