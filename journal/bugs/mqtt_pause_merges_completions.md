# Completions during a pause of the bridge counted as one

- **Found by** the model-run test of what earlier fixes left.
- **Symptom.** With `--use-arrival-time` and a pause over four jobs, the gate counted 3 of 7.
- **Cause.** The messages got nearly one time, which the model takes for samples of one pulse. Only a reconnect spread them.
- **Fix.** Over 1 s between two reads from the broker is a pause, and the messages of that read are spread over it by the same rule.
- **Failed attempt.** That rule put the last message at the end of the wait, where it merged with the next one: 6 of 7. Each is now in the middle of its interval.
- **Test.** `test_each_completion_during_a_pause_counts`.
- **Cost**, not measured: one request for the commit point after each pause.
- **Left.** If the hold has expired, or with `--no-hold`, those times may be committed, and nothing is spread.
- **Expected failure.** `connectors/pause_without_hold_merges_completions.py`.
- **No safe fix was found**, on paper. Times in the wait would be `too_late`, and an event is never resent. The uncommitted part of the wait is about
  `lateness`, usually less than the quarter of a cycle that separates two completions. Future times would follow the messages that arrive next.
  Counting each equal message would count the samples of one pulse.
