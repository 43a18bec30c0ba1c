# A briefly paused primary refused a timely reading

- **Found by** the model-run test of commit.
- **Symptom.** A reading that was 850 ms old was `too_late` in 8 of 30 trials, after its primary was paused for 250 ms.
- **Cause.** The primary read the later waves before the request, which waited on another connection.
- **Fix.** While input may date from a suspension, a node defers each wave by 2 ms, in which it polls its other connections.
- **Test.** `HoldFaultTest.APausedPrimaryAdmitsAReadingThatPrecededTheWaves`.
- **Cost.** Waves wait for that timer, for up to 1 s after a suspension; not measured.
- **Limit.** A slow link between the node and the primary still counts against `lateness`.
