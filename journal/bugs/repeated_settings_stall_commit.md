# Consecutive changes of the settings stop commit

- **Found by** the model-run test of the core.
- **Symptom.** With one `PATCH /v1/settings` after another, the lag was 13 s after 12 s. Consecutive edits halve the speed of commit. 37eeff9 has it too.
- **Cause.** `Coordinator::change_settings` ends an epoch before its first commit, and `RevisionSwitcher` queues switches faster than their epochs pass.
- **Open.** No fix was attempted. An untested design: Defer the next change for up to 2 s while commit trails its target.
- **Test.** `tests/known_issues/identity/repeated_settings_stall_commit.py`, an expected failure.
