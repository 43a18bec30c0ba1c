# Which nodes a what-if gets

All figures are from 80 one-core machines with the reference plant and the feed, one run each unless stated.

## Spread a run, or one run for each node?

| 30 replications with a baseline | Time |
|---|---|
| Every run on 12 nodes | 69 s |
| Every run on 4 nodes | 66 s |
| One node each; the first replication on the 20 spare nodes | 54 s |
| The same, and stragglers restart on idle nodes | 42 s |

A single run takes 2.7 s on 50 nodes, 3.7 s on 16 and 23 s on one, which is 135, 59 and 23 node-seconds. So a run gets
the threads of its scenario's share divided by the scenario's incomplete runs: wide when alone, one node when there are
many.

We expected spreading to win on CPU too, because 750 objects fit a core's cache and 60,000 do not. Prefetching in the
sequential engine removed most of that difference, and a spread run waits for its slowest node.

With one node each, the slowest machine set the time. Once nothing waits, a run now restarts on idle nodes if they
number three times what would break even. 17 of the 60 runs ended that way. Runs are deterministic, so a restart needs
no care.

Spreading needs delay between the LPs. We replaced the transfers of a 12,000-object plant with buffers, which take no
time. A 2 h run on ten local nodes then took 1.5 and 1.7 s, against 1.0 s on one node, and a round between real machines
costs far more than on loopback. Such a plant now runs on one node unless the request names the engine.

## Slow nodes

In one run on 75 nodes, the executor's wall time ranged from 0.37 to 2.28 s, with a median near 0.7 s. Processors differ,
and so does the live load. The first rule preferred the highest indexes, to spare the control nodes, and those happened
to be among the busiest.

Workers now report their time for each event. The scheduler sorts nodes by that and takes the prefix that minimizes
the slowest node's time. A run took 3.4 s before there were estimates, and 2.6-2.7 s with them; the
first run also opened the connections. An estimate decays with a half-life of
5 minutes, so a node that was slow is tried again. The first run of a new scheduler has no estimates.

## Effect on the live twin

Scenario threads have `SCHED_IDLE` and share only lock-free queues with the protocol thread. An idle thread that is
preempted while it holds an allocator lock could still block the protocol thread, so each side frees the batches that it
allocated, and engines are destroyed in a task. We reasoned this out and never observed it.

| Commit lag | Without planners | With 20 planners |
|---|---|---|
| Before the grid exchange, p99 | 266 ms | 680 ms |
| After, first pair, p50 and p99 | 208 and 244 ms | 220 and 268 ms |
| After, second pair, in reverse order | 229 and 348 ms | 228 and 308 ms |

The forecast ran in all of them. The second pair shows that the noise is as large as the effect. No node was evicted.

## Fairness

The next run goes to the planner with the fewest workers. Runs are not preempted, and one can take minutes, so a
planner with nothing running may share threads with a run that is over 3 s old. The first rule allowed that for any
*scenario* with nothing running; one planner's 64 scenarios would then have filled the shared slots too.

A run waits rather than take under half of its share. Otherwise a request that arrives just before 50 nodes become
idle would take 23 s on one. The price is that 20 simultaneous requests finish together, at a median of 17 s; serving
them one by one at 2.7 s each would give about 28 s.

A run stays within a group of at most 128 consecutive nodes, so that connections do not accumulate at 1,000 nodes.
