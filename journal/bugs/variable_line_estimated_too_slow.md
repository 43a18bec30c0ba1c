# A counter's intervals were compared with the wrong expectation

Scripts: `variable_line_estimated_too_slow`, `long_jobs_left_out_of_estimate`, `variant_mix_distorts_estimated_cycle`,
`waiting_estimated_as_cycle_time`, `overtime_shortens_estimated_cycle`, `poll_period_becomes_cycle_time` and
`running_sensor_erases_failures`.

- **Found by** the model-run test of the plant model.
- **Symptom.** With an exact plant file, forecasts were 17% too low to 19% too high, and removing a bottleneck gained nothing.
- **Cause.** The factor was the mean interval over the longest modeled mean cycle, for the plant's mix. The intervals
  included blocking inside the line and waiting outside it. They were measured on `work_clock`, which stands still off
  shift and while `running` is 0. Long jobs and samples of two jobs were left out of the observed side only.
- **Fix.** Each survey simulates 256 jobs of the line alone, for its last 64 parts. Intervals are time on shift. Each
  object of the line tells the counter when it waits or has a known stop, and those intervals are left out. So are
  windows with rare polling, and a pace that a neighbor explains.
- **Test.** `ForecastPropertiesTest` on seeded lines, and `EstimatesTest` for polling and overtime.
- **Cost.** Two events for each disturbance, and about 250 more bytes for each counter; CPU time was not measured. After
  an upgrade, a counter collects its 100 jobs and 5 gaps again. With counters alone, the car plant's forecasts
  rise: with `--known-start`, the bias is +0.93% instead of +0.12% on 12 seeds. Its carrier loader had 4 to 10 times too many estimated failures, which
  made up for losses that nothing estimates. On four seeds, giving the twin the true travel and dwell times lowered the
  bias by 0.4 points, and the true `mtbf` as its prior by 0.4.
- **Failed attempts.** Taking the variant at the count missed the parts that the count pulls, which are the slow ones.
  Trusting the twin's queues failed when one was off by a part. Keeping the few undisturbed jobs of a starved line with
  changeovers selected the long ones (-24%).
- **[Another bug.](counters_alone_bias_forecast.md)** With counters alone and no `initial_parts`, forecasts were about 3% too low. The estimates are not the
  main cause: with `--time-factor 1 --failure-factor 1`, the modeled parameters give -4.9%. The twin holds too few parts.
