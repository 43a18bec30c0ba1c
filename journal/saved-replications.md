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
