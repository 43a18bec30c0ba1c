# Primaries on the machines that stall least

**Problem.** Commit waits for every primary, and so does each recovery. On 80 noisy machines the lag p99 was 611 ms, and a run on them takes a quarter of an hour.

**Method.** `bench/virtual_lag.py` runs the real protocol on 80 scripted nodes, with the stall traces, the churn and the gateways of the main job. It has no CPU time,
so it understates what an epoch costs. Each row is four seeds of 150 s, and includes the rows above it.

| Change | Lag p50/p95/p99, ms | Time above 250 ms | Epochs in a run |
|---|---|---|---|
| 80c0ee83 | 174/248/346 | 4.8% | 81-89 |
| An LP moves to a quieter replica that has room | 174/241/333 | 4.2% | 78-87 |
| Quiet nodes pass LPs on to make room; a health check waits 30 ms instead of 75; fewer epochs for returns | 174/229/315 | 3.3% | 69-83 |
| A demotion needs [a repeated report](failure-detector.md#stale-reports); waves and updates are paced | 174/232/318 | 3.4% | 76-80 |
| **04c80601:** the second report is sent at once | 174/228/310 | 3.1% | 66-80 |
| Not adopted: `failure_timeout` 200 ms | 174/216/274 | 2.0% | 121-142 |

On 24 nodes, the first row has a p99 of 297 ms, and the chosen one 267. None of the changes was measured alone on machines.
The shorter timeout was [worse on machines](tail-tolerance-machines.md#80-machines), where an epoch costs CPU time, so the default stays.

**Why it works.** In the traces, the quarter of the machines that stalled most in 20 s had 46 to 77% of the stall time beyond 70 ms in the next 40 s.
A demotion used only stalls of 150 ms, and left the LPs of a node that was demoted with its substitute, however noisy that was.
Each node now measures its own waits for a CPU. The moves start no epoch of their own, and none goes to a busy node.

**The target of 250 ms is missed.** In the third row, episodes of 60 to 200 ms above it are 61% of that time. Most of those examined are one primary's stall or failure: the lag of 174 ms grows until the
silence timeout of 150 ms ends, and for a recovery of 20 to 150 ms. No choice of primaries avoids those of the churn, or a quiet machine's first stall. That needs the takeover of stage 2.
