# lower_lateness_keeps_lag, shorter_lateness_keeps_lag

**Found by** the model-run tests of commit and of the operator's tools.

**Symptom.** After `lateness` was lowered from 10 min to 1 s, the lag stayed at 13 s, and status blamed the new `lateness`.

**Cause.** After an interruption, or a full disk, writers get one `lateness` before commit catches up. Both deadlines were
computed once, from the former value, and outlived epochs.

**Fix.** `CommitDriver` caps both by the current `lateness` in each round. Status names this wait when it adds over 1 s of lag.

**Tests.** `LatenessChangeTest`.

**Cost.** None.
