# A hold that was lost during a plant edit was not logged

- **Found by** the model-run test of the core.
- **Symptom.** 32 to 35 of 40 gates with a future reading got their `null`.
- **Cause.** Primaries dropped the records beyond the admission limit, and the coordinator marked the loss as logged.
- **Fix.** Only a wave that starts after the limit is removed counts as logging a loss.
- **Test.** `HoldFaultTest.AHoldThatIsLostDuringAnEditIsLogged`.
- **Cost.** Grants are not used until then; not measured.
- **Limit.** The coordinator must not fail in that interval.
- **Expected failure.** `HoldFaultTest.AHoldThatIsLostDuringAnEditIsLoggedAfterAFailover`. One of 20 timings showed it.
