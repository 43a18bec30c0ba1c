# A large `lateness` made the forecast over 60 s old

- **Found by** an independent model-run test: over 66 s with a `lateness` of 20 s.
- **Cause.** A forecast starts as old as the commit lag, for which the refresh period and the ensemble's maximal age allowed only 10 and 5 s.
- **Fix.** Both shrink by the lag beyond 2 s, by at most 45 s. The period counts the advance of the commit point, so a stalled commit causes no further forecasts. The case's highest age is 57 s.
- **Cost.** Under such a lag the forecast runs more often, for at most half of the time.
- **Test.** `ForecastTest.StaysCurrentWithALargeLateness`. It replaces an expected failure that would take two minutes to pass.
