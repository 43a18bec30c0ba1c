# History as self-contained segments

**Problem.** Queries must take 10 ms at any age of history, storage may take 24 bytes per reading
per copy, and a replacement machine must be able to copy history from anywhere.

**Options** (compared on paper; only the last was built).

| Option | Why not |
|---|---|
| One RocksDB key per reading and per state change | The key alone takes the byte budget, and 30,000 keys/s times three copies are compacted again and again. |
| One key per commit batch, and separate checkpoints that are thinned | A query reads thousands of small values, which compress badly. Replicas differ in their checkpoints, so repair needs to compare contents. |
| A fixed interval of one LP, with its starting checkpoint, as one compressed value | Chosen |

A query is one read, one decompression and one pass, whatever the length of history. A segment is
immutable and the same on each replica, so repair, backup and retention deal in segment numbers.
The checkpoint also helps the compression of the states that follow it, which is why whole states are
stored and not deltas. The figures are in [docs/performance.md](../docs/performance.md).

**Details that matter.**

- Boundaries are staggered by LP. Otherwise every node would seal all its LPs in the same
  instant, every 30 s, and p99 lag would be that pause.
- Keys are index-major, so new segments sort after old ones and compaction leaves old files alone.
- The digest includes a running sum of the hashes of all readings. Without it, a lost reading that
  was within range, and then superseded, would change no state, and `verify` could not see it.
- Sealing logs the rest of the tail again, so that the log can be truncated. After a ten-minute stall
  that would rewrite the backlog for each of 20 segments, so it is done only once as many readings
  were sealed as remain.

**The cost.** Tails stay in memory until sealed, at about 64 bytes per reading and copy. On five nodes
with the default 512 MiB, 300,000 readings/s ran cleanly. At 330,000/s the tails reached their share
of the budget; requests got 503, holds expired, and 27% were refused. The first guess was that retries
multiplied the CPU load, but backing off changed nothing, and the arithmetic of the limit fits:
330,000 x 3/5 x 15 s x 64 B = 190 MB, of 201 MB.

Backpressure cannot help there. Memory is freed when the commit point passes a segment's end, and the
commit point waits for exactly the readings that were refused. So a batch that starts within 5 s of the
closed time is now admitted past that share, up to the whole budget, and status warns. Packing committed
readings to a fifth of their size would be the real cure. We left it, because the limit binds at ten times
the reference load, and `memory_budget` or `segment_duration` moves it.
