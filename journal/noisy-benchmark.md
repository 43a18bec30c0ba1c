# A benchmark with stalls and churn

**Problem.** The main job was measured in runs of 45 s on quiet machines, with a lag p99 of 230 to 265 ms. One run on noisy machines had 822 ms,
and could not be repeated, because the noise belongs to the hosts.

**Choice.** Replay the recorded stalls of `bench/stalls/` with `SIGSTOP`, and fail one node every 10 s. Each machine computes the same
seeded schedule from a start time, so the client sends no commands. The three kinds of fault rotate, and every fifth hits the coordinator,
which therefore gets each kind once in 150 s. A fault lasts 3 s.

**Fewer nodes than traced machines.** A few machines have much of the stall time, so the selection matters.

| Selection | Mean suspended share |
|---|---|
| All 80 machines | 1.8 to 2.1%, by trace |
| 24, at the midpoints of equal ranges of ranks over all four traces | 1.4% in the first 150 s |
| 24, from the best to the worst rank of each trace | 2.1 to 3.1% |
| **24, at the midpoints in each trace** | 1.7 to 2.2% |

The second row was the first implementation. A test that compares it with the first row rejected it.

**The feed's own delay.** A starved feed sends its watermarks late, which looks like lag. The benchmark samples from `/proc` how long the feed's
event loop has not been idle. That is an upper bound with a resolution of 5 ms. Unlike a counter in the feed, it also works with earlier releases.

**A false alarm.** The new comparison of acknowledged and stored readings missed one or two in each run. A feed that stops also sends readings
that are slightly in the future, and `verify` ended before them. The benchmark now waits until they are committed.
