# A poller that closed its source after each poll got modeled jobs

- **Found by** an independent model-run test. Release 436a7b59 did not have it.
- **Symptom.** 29 jobs for a counter that rose by 4, with an `observed_share` near 0.
- **Cause.** Each close started an outage, which releases the gates.
- **Fix.** From the second poll on, the outage starts only when the next poll is overdue. [The design](../outage-sources.md#writers-that-poll) has the rejected options.
- **Tests.** `CloseOutageTest.APollerHasNoOutageFromItsSecondPollOn`, `AnOverduePollIsAnOutageAlsoAfterAFailover` and `APollerThatKeepsItsHoldHasAnOutageOnlyAtItsClose`.
- **Cost.** An entry in the register for each of up to 1,000 pollers. After its last poll, `max_hold` plus two intervals count as observed.
- **Limit.** The time between the first two polls is modeled and unobserved. [A later fix](slow_poller_gets_modeled_jobs.md) covers slow polls, and those that close twice.
