# A scheduler with a frozen disk accepts no what-if during a hold (open)

- **Found by** the model-run test of the what-if fixes. With `max_hold` at 40 s, a submission took 43 s, and without a hold 2.8 s. 37eeff9 has the bug too.
- **Cause.** The scheduler changes only when its node leaves the configuration. A frozen disk does not cause that while the commit point is held.
- **Why it is open.** It was found too late to test a change of failure detection. No code was tried.
- **Test.** `tests/known_issues/identity/frozen_scheduler_refuses_what_ifs.py`, an expected failure.
