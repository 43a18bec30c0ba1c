# A long failure_timeout hides a starved node

- **Found by** simulator seed 50005383 at d3c1c55, and repeated on real processes by the model-run test of the protocol's fixes.
- **Symptom.** A node whose ticks were late for 95% of the time kept its LPs for 42 s of a catch-up.
- **Cause.** A round trip is slow from `failure_timeout` / 7, but is measured in running time, which counts at most 100 ms of a
  suspension. With 537 ms the node stayed just below that limit. Only clusters of 32 nodes measured late ticks.
- **Fix.** In any cluster, a node is slow after eight consecutive windows of 250 ms with 75% of delay and at most 10% of CPU time.
  With this patch on d3c1c55, the relief comes after 9 s and the seed passes.
- **Tests.** `StarvedNodeTest`, `StarvationMeterTest`.
- **Cost.** Such a node causes two more epochs for each relief. The other conditions of a relief are unchanged.
- **Open.** Waves still wait for a relieved node, so the seed's catch-up ran at about real time even after the relief.
