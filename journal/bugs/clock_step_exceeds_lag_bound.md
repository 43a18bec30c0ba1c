# A gateway whose clock stepped back took the lag to 3 s

- **Found by** an independent model-run test.
- **Symptom.** A gateway with a latency of 1.6 s stepped back by an hour, and the lag reached 3.09 s. It now reaches 1.76 s. Each figure is from one run.
- **Cause.** The hold ended when the source's own lag exceeded 2 s. The latency with which a source begins its hold counts as caused by the cluster.
- **Fix.** After a step of over 2 s the whole lag counts. A step of over a minute is confirmed in 0.1 s, and ends the hold at a lag of 1.7 s.
- **What failed.** Doing the latter for every step of over 2 s + `max_hold`. `DuplicatesOfForgottenWatermarksAreNoClockStep` keeps the hold through 2 s of requests that are 30 s old.
- **Test.** `ClockStepTest.ALargeStepEndsTheHoldBeforeTheLagBound`.
- **Limit.** A smaller step equals delayed requests for 0.5 s, so its source is not current for a moment.
