# A round_interval above 5 s made the lag grow without bound

- **Found by** the model-run test of the operator's tools.
- **Symptom:** with 10 s, an idle cluster ran at half of real time.
- **Cause:** a wave closes at most 5 s, so the backlog never reached the threshold for catching up, which was `round_interval` + 1 s.
- **Fix:** a wave may close `round_interval` + 2 s.
- **Failed attempt:** a threshold of at most 4 s made every setting above 4 s act like 4 s.
- **Test:** `RoundIntervalTest.TheLagStaysBoundedWithALongInterval` and `CommitsAreHalfOfALongIntervalApart`.
- **Cost:** with a setting above 3 s, a round needs more memory; not measured.
