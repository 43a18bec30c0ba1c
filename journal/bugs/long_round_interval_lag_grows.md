# A round_interval above 5 s made the lag grow without bound

- **Found by** the model-run test of the operator's tools.
- **Symptom:** with 10 s, an idle cluster ran at half of real time.
- **Cause:** a wave closes at most 5 s, so the backlog never reached the threshold for catching up, which was `round_interval` + 1 s.
- **Fix:** that threshold is at most 4 s.
- **Test:** `RoundIntervalTest.TheLagStaysBoundedWithALongInterval`.
- **Cost:** a setting above 4 s acts like 4 s.
