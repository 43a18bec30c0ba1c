# The new protocol on many machines

**Question.** With 24 nodes on one 32-core host, stage 1 meets its target. That run cannot show whether it holds on 80 machines with one core each. There, over three times as many
nodes stall, so epochs are more frequent, and each epoch's fan-out, TLS and the network share the core of the coordinator and the relays. 80 machines and one client are the
smallest cluster that answers this.

## 80 machines

One set of one-core virtual machines, with the reference load, 20 planners, `--noisy --churn` and schedule seed 1. The machines lost a median of 2 to 5% of their time to their hosts,
and up to 48%, on top of the injected stalls. Each row is one run, in this order. Every run passed `verify`.

| Build | `failure_timeout` | Length | Lag p50/p95/p99, ms | Epochs | Client's steal | Feed's own delay p99, ms |
|---|---|---|---|---|---|---|
| a16907fb | Default | 150 s | 218/1,246/2,653 | 161 | 11% | 140 |
| 7ffd00f | Default | 150 s | 289/1,270/1,952 | 30 | 8% | 145 |
| a16907fb, no injected faults | Default | 150 s | 185/267/433 | 17 | 13% | 35 |
| 3404f469 | Default | 100 s | 213/753/1,033 | 72 | 13% | 250 |
| 3404f469 | 200 ms | 100 s | 245/1,002/1,444 | 178 | | 310 |
| 3404f469 | 500 ms | 100 s | 199/435/716 | 35 | | 105 |
| 7195ac27 | Default | 150 s | 232/818/2,261 | 142 | 44% | 665 |
| 7195ac27 | 500 ms | 150 s | 222/537/909 | 56 | 47% | 115 |
| 7ffd00f | Default | 150 s | 288/1,287/1,772 | 33 | 46% | 530 |

- The first run's stalls of 2 and 3 s were a health check that repeated reports kept from ending. 3404f469 has the fix.
- An epoch's recovery takes a median of 75 to 93 ms here, against 10 to 35 ms on one host. So **a shorter timeout is worse**, which the model did not predict: it assumed 12 ms.
- A slow coordinator declared its own children silent in four successive attempts, which cost 1.25 s.
- **A wrong guess.** A second client had 0.4% steal while it was nearly idle, and 44% under the feed. Choosing a client by a probe does not work. Since the feed holds the commit point,
  the last three rows say as much about the client as about the cluster.
- Each new connection cost the feed about 2 ms of CPU time, and a failover opened up to 77 in half a second. Connections now share their TLS context; that gain is not measured.

## 160 machines

**Question.** The large plant at 1,000,000 readings/s needs more than 32 cores. Do five log copies and the two trees meet its target of 500 ms, and what does an epoch cost at that size?
On the same set: what do five copies cost five real machines at 300,000 readings/s, where a busy host gave ratios from 1.02 to 1.57?
