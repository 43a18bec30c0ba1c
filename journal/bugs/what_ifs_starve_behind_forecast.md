# What-ifs starved behind the forecast

- **Found by** an independent model-run test. On five nodes with 200,000 objects, 0 to 2 of five what-ifs of 3 s had started after three forecasts.
- **Cause.** Such a forecast leaves no memory for another run. One that takes over 17 s was followed by the next at once, and that is dispatched before requested runs.
- **Fix.** While runs of scenarios wait, the next forecast waits as long as the last one took. If that took under 25 s, the pause is only what keeps the forecast's age under 60 s, and at least 2 s.
- **Rejected.** Letting a request exceed the memory for runs, as the forecast may: two runs of the large plant on ten nodes do not fit that either.
- **Cost.** With a backlog, a forecast of over 25 s gets three times as old as its run, instead of twice. A request can still wait for one forecast.
- **Test.** `SingleRunMemoryTest.RequestsRunBetweenTwoLongForecasts`.
