# Counters alone left the twin with too few parts

- **Found by** `bench/forecast_accuracy.py`.
- **Symptom:** without `initial_parts`, the car plant's twin held 257 of 310 bodies after three days. Forecasts had a bias
  of -3.17 ± 0.80%, and P10 to P90 covered 45% of 192 shifts.
- **Cause:** a counter adopted parts only until it had passed twice its section's capacity. An initial queue shows only
  when it drains, often hours later. Its parts were then pulled through the previous counter, which wrote them off.
- **Fix:** a counter that has adopted a part continues to, up to the section's capacity. This excludes sections
  with initial parts, an assembly or a repair loop, those before readers, and overtime.
- **Result:** 302 of 310 bodies, a bias of +1.26 ± 0.38%, and a coverage of 71%. A known start has +0.93%.
- **Test:** `ContentsTest.CounterAdoptsAnInitialQueueThatDrainsLate`.
- **Cost:** it caused [a surplus behind a frozen counter](frozen_counter_leaves_surplus.md). Forecasts with
  modeled parameters rise, because the missing parts no longer hide that the file overstates the plant.
- **[Undetermined](../undetermined-values.md):** a queue that never drains. The store of `tests/end_to_end/tracking/test_undetermined.py` gives identical
  readings with 14 and with 300 initial parts, but forecasts of 195.0 and 202.7 jobs. No rule can tell the two apart. The twin
  assumes the fewest parts, and forecasts 193.0.
- **Also open:** a counter on a final inspection counts inspections, not jobs, so the output has the error of the sampled
  rework, up to 3.3%. `bench/tracking_convergence.py` exempted those cases, and now reports them as missed.
