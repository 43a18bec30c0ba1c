# A frozen counter left a lasting surplus behind it

- **Found by** the model-run test of the tracking fixes.
- **Symptom:** after a start without `initial_parts`, a counter reported nothing for 2 h on the second day, and then its true value.
  A day later, the store behind it held 114 parts instead of 38. 37eeff9 had 38.
- **Cause:** the [search for an initial queue](counters_alone_bias_forecast.md) took the silence for a stop, so the next counter
  adopted its parts. The returning counter then passed the same parts again.
- **Fix:** the next counter reports each such adoption upstream. A counter that increases by several jobs withdraws one part for each
  adoption since its last increase, and for each within the section's travel time afterwards, up to the number of late jobs.
- **Test:** `ContentsTest.FrozenCounterLeavesNoSurplusAfterAnEmptyStart`.
- **Cost:** one message per object of the section for each such adoption, and a record of 32 bytes. The parts count in `entered`
  and `withdrawn`, and the stations between the counters lack their jobs.
- **Failed:** matching only the earlier adoptions left a surplus of the conveyor's moving parts, 10. Reporting the adoptions
  of the start too removed the first open case, but emptied the section behind a counter that is sampled every 30 minutes (1 part for 38).
- **Open,** as in 37eeff9: a freeze before the next counter has passed twice the section's capacity leaves the surplus (66 parts for 6;
  `CounterThatFreezesSoonAfterTheStartLeavesNoSurplus` expects that). If one of two parallel counters freezes, it gets
  only half of the reports (22 parts for 7).
- **Not tried:** reporting the adoptions of the start only to a counter whose previous increases were single jobs.
