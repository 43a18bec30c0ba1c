# A forecast misjudged the progress of a repair by a crew

- **Found by** an independent model-run test of planners' questions.
- **Symptom.** With a constant `mttr` of 20 s, a reported fault with 1 s of work had 4.5 s left instead of 19, and a paused one with 10 s of work 20.5 s instead of 10.5.
- **Cause.** `sample_reported_repair` took the whole time since the failure for work if the object had a member at the fork, and none otherwise.
- **Fix.** The live twin sums the time with a member, and the forecast draws the residual for that age.
- **Test.** `CrewsTest.ForecastContinuesOnlyTheWorkOnAReportedFault`.
