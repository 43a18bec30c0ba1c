# slow_node_lag_grows, zero_delay_chain_stalls_commit, conflicting_body_ids_cause_rollback_storm

**Found by** the model-run tests of scale and of commit.

**Symptoms.** Beside one slow node without LPs, the lag reached 41 s in 50 s. Moving 2,000 parts between nodes in one
instant took 26 s. With 1,000 conflicting body IDs a second, the lag reached 24 s in 40 s.

**Causes.** Every received event beyond zero-delay depth 128 waited for a wave. A trace showed that the car plant has many
such chains under these readings, so GVT advanced by about one chain in each wave while the nodes were mostly idle.
`CatchUpWindow` shrank to 100 ms whatever a wave took, only when GVT advanced, and only on the node that suffered the rollbacks.

**Fix.** A deep chain waits only after 64 ever deeper arrivals at one worker, then at growing intervals, or at each arrival
while anti-messages follow it. The window applies at all times, shrinks with each wave of a storm that delays GVT, is the
minimum over all primaries, and is at least six mean wave durations. Waves still wait for nodes without LPs.

**Tests.** `DeepChainsWithFewArrivalsWaitForNoWave`, `LongChainWaitsForFewWaves`, `CatchUpWindowTest`.

**Cost.** Three fields on the wire. A wrong chain makes up to 64 more laps. During a storm, and some seconds after it,
speculative reads of one object are for an earlier time on all nodes. Speed was not measured.

**Still open.** With conflicting body IDs only one of seven runs stayed below 2 s; the others peaked at 2.8 to 6.2 s. The machine's load average
was about 50 to 110 on 32 cores. The searches of all readers form sequential chains across nodes, which probably wait for each hop.

| Failed attempt, one run each | Result |
|---|---|
| Only a wider window, and a depth limit that grows with each wait | Slow node: 15.6 s after 50 s. Each chain still waited once. |
| Waits at growing intervals, whatever follows the chain | `AntiMessagesCatchUpWithAnEndlessZeroDelayChain` failed. |
| No waits, and a fixed window of 100 ms or 30 ms | Body IDs: at most 4.5 s and 3.3 s |
| A window that grows by 1/64, at least three waves wide | Body IDs: 8.8 s and growing |
