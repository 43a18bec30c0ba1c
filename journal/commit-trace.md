# Where the commit lag went at af517d9

**Problem.** The lag had not improved since the baseline, and we had only guesses about its tail.

**Method.** A throwaway patch wrote a 24-byte record for every frame sent or received, every sync, every late
timer tick, every task over 1.5 ms of CPU, every POST, and the start and end of every round. 80 one-core machines ran
the reference load. A script matched sends with receives, and took each pair's clock offset from its fastest
messages in both directions. One run each: 33 s without planners, 23 s with 20.

| Step | No planners: p50, p99, p99.9 | 20 planners |
|---|---|---|
| One hop, from the sender's flush to the receiver's handler | 1.3, 5.0, 14 ms | 1.3, 6.4, 24 ms |
| One sync | 0.7, 3.5, 6.9 ms | 0.7, 4.3, 8.1 ms |
| An append to one replica, and its reply | 3.3, 11, 19 ms | 3.7, 13, 23 ms |
| Admission of one POST | 5.0, 15, 38 ms | 5.5, 19, 44 ms |
| **From a gateway's flush until a round uses its watermark** | 14, 35 ms | 16, 39 ms |
| **From the start of a round to its commit** | 33, 63, 85 ms | 35, 73, 140 ms |
| **Between two commits** | 29, 59, 78 ms | 32, 69, 133 ms |
| **Confirming the commit point for a read** | 4.5, 12, 19 ms | 5.0, 14, 19 ms |
| The cluster's own share, as a client saw it | 71, 131 ms | 78, 176 ms |

The median adds up: 14 + 33 + half of a gap + the read and its two hops.

**What we learned.**

- Our own long tasks were not the tail, which was our first guess. In the whole cluster only 42 a second took over
  1.5 ms, and the longest took 13 ms. Ticks that came 10 to 30 ms late mostly had no long task beside them: the
  machine did not run the process.
- Those late ticks concentrated on the inner nodes of the tree (70 to 79), which handle the most packets.
- A round has about 800 messages and waits for each of them. The p99.9 of one hop is therefore part of a *typical*
  round. Fewer messages on the critical path shorten the median and the tail together.
- Of the 333 packets that a node sent each second, 169 were appends and their replies, and three quarters of those
  were commit batches that were nearly empty.
- The live timeline had computed almost all of that history a second earlier. Only its replication waited for the
  round. That observation led to [write-ahead batches](write-ahead-commit.md).
