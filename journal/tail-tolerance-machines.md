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

A second set, with the large plant and no injected faults. Its median steal time was 5 to 7%, and its highest 54%. Each row is one run, in this order, without `verify`.

| Build | Length | Lag p50/p95/p99, ms | Epochs | Feed's retries | Feed's own delay p99, ms |
|---|---|---|---|---|---|
| 4e0a6b6e | 70 s | 2,571/5,892/7,587 | 54 | 188,000 | 2,490 |
| 747e667b | 60 s | 833/2,097/2,691 | 4 | 105,000 | 1,405 |
| 7ffd00f | 60 s | 413/691/840 | 0 | | 345 |

**Epochs caused epochs.** A recovery took 160 to 330 ms, longer than the silence timeout. The median primary needed only 21 to 28 ms of that; its report then took 50 to 240 ms
more to reach the coordinator. To wait for a silent node is cheaper than an epoch until the wait has cost about as much. So the silence timeout is now at least twice the shorter of the last two
recoveries, for 30 s. That is the only change to the protocol between the first two rows.

**Still worse than 7ffd00f, and not explained.** The feed is slower itself, which holds the commit point. Its hedged requests are the first suspect.
The cost of five copies on five machines was not measured.

The first 80 machines of that set then ran the main job, with the feed as four processes, whose own delay stayed under 20 ms at p99. Every run passed `verify`.

| Build | Injected | Lag p50/p95/p99, ms | Epochs | Planners' wait p50/p95, s | Median steal |
|---|---|---|---|---|---|
| 747e667b | Stalls and churn | 207/451/611 | 98 | 32.8/65.3 | 8% |
| 7ffd00f | Stalls and churn | 244/1,226/2,082 | 31 | 5.2/12.7 | 5% |
| 747e667b | Nothing | 179/244/367 | 19 | 2.4/6.5 | 6% |
| 7ffd00f | Nothing | 179/296/448 | 3 | 2.6/4.5 | 5% |

The planners' wait in the first row is not explained. On the first set, earlier builds had medians of 5 to 8 s with up to 178 epochs.

## 160 machines again

**Question.** Was the large plant's lag caused by the feed, or by the cluster? Seven feed processes had to do the work for which an earlier run used 7.5 cores.
One host cannot run that plant at its rate. So 160 nodes get 21 feed processes on three clients, and the old and the new feed take turns against one cluster.

The median node lost 4% of its time to its host, and eight lost 33 to 43%. One client lost up to 42%. No faults were injected. Each row is one run of 20 or 30 s.

| Build | Lag p50/p95/p99, ms | Feed's retries a second |
|---|---|---|
| 80c0ee83 | 414/1,034/1,217; 1,011/3,097/3,287; 822/4,435/5,627 | 800 to 3,000 |
| The same, with `--delay 0s`, so that no reading is late | 239/1,013/2,133 | 28 |
| With both changes below | 291/1,163/1,612 | 90 |

So the feed was not saturated, and the causes were two costs that grow with the number of *requests with a late reading*, about 700 a second here and 20 under the reference load.

- Each was [a write to all five voters](late-archive.md#small-writes), and a read of the coordinator's epoch. The coordinator had 7% of idle time, was found silent, and resigned.
- Each waits for a commit, so it was hedged. In a stall of commit all requests were, and [to random nodes](writer-failover.md#a-stall-of-the-whole-cluster).

The two changes were not measured apart: the run that should have done so had the unchanged build, by a mistake in its script.
What remains of the tail is one epoch in about 12 s, mostly for a machine that its host has stalled. Each takes the lag to between 500 and 1,500 ms.

## The release on 80 machines

**Question.** Do the lag and the planners' waits hold against 7ffd00f over three alternating runs, with and without injected faults? And what do five log copies cost
five real machines? One host's 32 cores cannot run 80 nodes under what-ifs. Two sets of 80 machines and one of five run at the same time, each with its own client.

[Performance](../docs/performance.md#the-main-job) has the results, for 2d9dde0c. The runs are shorter than the 150 s that a p99 should have.

- With stalls and churn there were 53 to 59 epochs in 100 s, against 19 to 22. The planners' waits are close to those of 7ffd00f again. Without injected faults they are longer, which is not explained.
- **Five machines no longer take 300,000 readings/s within 500 ms.** A node uses 27 to 38% more CPU time, and in two runs the cluster fell behind and changed its epoch. We did not profile it.
- A shift change with `precision` crashed every node that was asked for one what-if. A replication beyond the first ones had ended first, and the scheduler published a result without a run.
  No local test had enough nodes to start those replications together.

## Five machines, and a shift change on 80

**Question.** On one host, five nodes at 300,000 readings/s use 30% more CPU time than 7ffd00f and keep up. Why do five machines fall behind at 55% of their core? Only they have the network's and the disk's work on that core.
And where do the 142 s of a shift change go on 80 machines, which is more cores than the host has? One short run profiles both.

Five machines ran 3ad84b9a, 7ffd00f and 3ad84b9a again, for 40 s each. The lag p50/p95/p99 was 211/325/606, 216/311/466 and 274/641/1,098 ms. The profiler started at 20 s, and both epochs of the new build began there,
so these p99 are no figures of the product. The median node used 40, 34 and 47% of its core.

| One machine's profile, % of its core | 3ad84b9a | 7ffd00f |
|---|---|---|
| The node's main thread | 35.5 | 24.0 |
| Its disk threads | 6.4 | 4.6 |
| The machine's tunnel | 12.3 | 7.9 |

The profile is flat, and follows the bytes: four copies are sent instead of two. On one host, the witnesses take about 19% of a node's time. That is 6% to pack tails, which now exceed their share of `memory_budget`,
5% to apply records, 5% to send and log them, and 2% to advance checkpoints. No single function that could be changed has more than 1.5%, so nothing was changed.

- **Rejected: sending to witnesses in batches.** A busy node already flushes every 8 ms, and among five nodes each pair exchanges packets anyway.
- **Rejected: four members on five nodes.** It would halve the cost, but two stalled nodes would then stop every acknowledgement.

## Takeover on 80 machines

**Question.** In virtual time, a takeover lowers the p99 of 80 nodes from 324 to 275 ms. The model has been wrong about short timeouts before, because an epoch on machines takes several times as long. Which `takeover_timeout` is best there?

[The results](takeover.md#on-machines) are from two sets, whose median machine lost 4 to 6% of its time, and the worst 34 to 54%. Every run passed `verify`.

A fixed short timeout is worse again, and a takeover alone gains nothing measurable there. **Question:** is a timeout that follows the measured recovery at least as good as none? The same set also runs the release's final comparisons.

It is, within the noise. [Performance](../docs/performance.md) has the other results. These machines had older processors.

- Five of them fell behind at 300,000 readings/s in all three runs, with four changes of epoch in each of the two that ended. 7ffd00f fell behind in one. The hosts took 8 to 9% of the time from the busier build, and 2 to 4% from the other.
- Our script allowed 135 s for the single what-ifs and a shift change together, which was too little for both builds. The repetition used the time planned for `precision`, the coupled plant and the runs without faults.
