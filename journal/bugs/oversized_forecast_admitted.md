# A forecast beyond the memory limit of a run was admitted

- **Found by** the [comparison of a large plant's failover](../large-plant-cost.md) with 37eeff9. It was never released.
- **Showed** as about 350 MiB more on each node and busy scenario threads, with 750,000 objects on five nodes.
- **Cause:** the [last resort for a forecast behind what-ifs](distributed_runs_block_forecast.md) extends the memory for runs by that
  for checkpoints. It also applied when the forecast alone exceeded the documented 3/8 of `memory_budget`.
- **Fix:** it applies only to a forecast that is within that limit.
- **Test:** `ForecastTest.RefusesForecastThatAloneExceedsTheMemoryForRuns`.
- **Cost:** such a forecast gets 429, as at 37eeff9.
