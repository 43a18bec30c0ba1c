# What-ifs on nodes that stall

**Problem.** With stalls and churn on [80 machines](tail-tolerance-machines.md), planners waited 33 s at the median with 747e667b, and 5 s with 7ffd00f.
Earlier builds with the same scheduler had 5 to 8 s. The logs of that run were not kept, so **its cause is inferred, not confirmed**. 33 s is about one sequential run.

## What we found

A throwaway model drove the real `NodePool` and `RunCostModel` with the benchmark's stall traces, faults and arrivals, and synthetic runs. It gave 2.3 s without faults and 4.9/11.6 s
at p50/p95 with them, close to 7ffd00f's measurements. 24 local nodes on an overloaded host gave no usable times, but their logs showed the third and fourth row.

| Finding | Rule |
|---|---|
| In each 10 s, one of 65 nodes is stalled for 57 to 95% of the time, and seven nodes cause half of that. `NodeSpeeds` took a node that stalls for 10% as 1.1 times slower, but it costs all workers 10%. | Nodes report the share of time in which they ran. Predictions and measurements are scaled by its product. |
| The cost model had an absorbing state. A new scheduler extrapolates all worker counts from its first run. If that is disturbed, later runs get few nodes, the queue never empties, and so nothing is measured again. | A measurement of over twice the calibrated or assumed cost is discarded after 20 s. A calibration's timeout counts only the time in which it advances. |
| A new scheduler started the forecast, warm baselines and a calibration before it knew of any run, so on busy nodes. The role moved seven times in 100 s, with the coordinator. | It starts nothing before it has adopted the stored scenarios. |
| It took a recovered Time Warp run for a run on one node. It gave the other nodes to new runs, did not notice their loss, and after a failure the first node silently computed alone. | The inventory has all nodes of a run, and a failure reaches the scheduler. |

## The model

Seconds at p50/p95; the median of 40 seeds. It has neither the forecast nor recovered runs, so it shows only the first two rules.

| Runs take | First run of a new scheduler | Before | After |
|---|---|---|---|
| As measured | As it comes | 4.9/11.6 | 4.4/9.4 |
| 1.25 times as long | As it comes | 6.2/16.3 | 5.8/14.1 |
| Twice as long | As it comes | 15.8/45.5 | 13.8/45.0 |
| As measured | 40 s | 15.8/18.5 | 4.8/17.3 |
| 1.25 times as long | 40 s | 20.4/26.1 | 6.3/22.5 |

The load is thus near the capacity of wide runs: half the speed triples the wait.

## Overload on the large plant

With 750,000 objects on 160 machines, one what-if took 28 s on 49 workers, and one arrived every 3 s: over three times the capacity. Equal shares then ran over 35 at once, on a few
nodes each, and none ended in five minutes. All loaded their own forks at once, which outlasted the stall timeout of 15 s, and each of over 400 restarts loaded one again.

The timeout now grows with the plant, by 15 s for 60,000 objects. A single run waits for enough idle nodes to end within a minute, or within twice its least time.
So that hours of work block nobody, one more starts when all runs are three times as old; if one old run sufficed, a low estimate would start them all.
Runs of a shift of the reference plant meet that on one node, so nothing changes for them. Neither rule was measured on many machines when this was written.

## Not chosen

- Avoiding demoted nodes needs no query, but leaves 16 to 79% of the time stalled, since most stalls are shorter than a demotion's.
- Letting a run take fewer than half of its share when the other idle nodes stall changed no figure by over 0.2 s.
- A restarted process reports no stalls, so it is a first choice. We lowered the availability of a node that failed a run. A run that itself kills its nodes then went
  through all of them, the coordinator too, and escaped the backoff for repeated losses of one node.
- Keeping the role on the control node that was coordinator least recently would move it at every change if coordinators rotate.
