# Downtime missed a pause, and outlasted a shorter retention

- **Found by:** the model-run test of the storage fixes (`pause_expires_history_before_backup`,
  `shorter_retention_keeps_downtime`). No release has the second bug.
- **Symptom:** After a pause of all nodes for longer than `retention`, the next backup had a gap. After 5 h of
  downtime, `cluster set --retention 1h` deleted nothing, so it could not free disks that a catch-up had filled.
- **Cause:** Only the start of an epoch records downtime, and an epoch outlasts a common pause. A change of
  the settings kept the recorded downtimes.
- **Fix:** The coordinator ends its epoch if two of its ticks are the minimum downtime apart. A shorter
  retention clears the list; the next epoch records what remains of a catch-up.
- **Test:** `SettingsTest.APauseOfAllNodesIsDowntime` and
  `SettingsTest.OnlyAShorterRetentionDeletesTheHistoryOfADowntime`.
- **Cost:** One more epoch after such a pause, only with a retention. An operator who shortens the retention
  before the first backup after an outage deletes history that the backup lacks.
- **Not chosen:** Ending the epoch whenever the lag is long: a catch-up would lose work again and again.
