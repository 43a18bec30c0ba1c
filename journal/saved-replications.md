# Keeping replications when the scheduler fails

**Problem.** Only a request and its final result were stored. A new scheduler repeated up to 200 replications, and the
partial result vanished meanwhile.

| Option | Assessment |
|---|---|
| Store each run's result | 1,200 synced writes on five control nodes at a shift change, beside the commit rounds |
| Workers keep results, and a new scheduler asks for them | No steady cost, but a call to every node, and results are lost with their node |
| Show only replications that are durable | The count never falls, but each estimate waits for a write |
| Store the aggregator's state at a bounded rate | Chosen, and the only one built |

The state is the exact count, mean and squared deviation of each estimator, so the final result is identical to that of an
uninterrupted scenario; a test kills the scheduler and compares them. Records are ordered by state and then by saved replications,
so copies still converge in any order of writes.

The reference plant has 96,000 estimators, about 2 MB. All scenarios together save 250 kB/s: a lone one every 6 s, and each of
16 every 100 s, so a shift change saves almost nothing. We chose that rate and did not measure its effect on the lag. Only the
replications before the first missing one are saved, and another model version starts over.

## Later: nodes keep their results too

That rate saved nothing for the requests that matter: 30 pairs take 10 to 50 s, and a shift change saved each scenario every 100 s.
Raising it would have put more writes on the coordinator. So the second option of the table now complements the fourth.

- A node keeps the results of its one-node replications for 5 minutes, in a 32nd of its what-if memory.
- A new scheduler asks all nodes once, over the query tree, which results and baselines they have. It then starts each such run on
  that node, two at a time for each scenario, and the node answers from its cache. An evicted result is simply computed there, so no
  new failure case exists.
- The same query restores the directory of baselines. Before, the first request after a failover recorded all of them again.

A lost scheduler thus costs only the replications of its own node, and from 32 nodes on it runs none. Saving remains for long
scenarios, for runs on several nodes and for the loss of all machines, and its rate fell to 50 kB/s. We have no separate figure for
the lag gain. `ScenarioSchedulingTest` kills the scheduler after 30 of 60 unsaved replications.
