# A scheduler that was cut off kept restarting its runs

- **Found by** an independent model-run test on 80 machines: 16 restarts during a zone's cut of 20 s.
- **Cause.** It refused requests without a current configuration, but still dispatched runs.
- **Fix.** It starts no run between an interruption and its next synchronization with the control nodes. Runs in progress continue.
- **Result.** On eight local nodes with a cut of 17 s, it logged 1 failed attempt instead of 8.
- **Cost.** No run starts while the scheduler's node is not ready, as during a change of coordinator.
- **Test.** `ScenarioFaultTest.IsolatedSchedulerStartsNoFurtherAttempt`.
