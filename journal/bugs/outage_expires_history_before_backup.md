# Downtime expired history before a backup could copy it

- **Found by:** the model-run test of the operator's tools (`outage_expires_history_before_backup`,
  `failed_backup_stores_short_retention`).
- **Symptom:** After an outage longer than `retention`, acknowledged readings were in neither the cluster nor
  the backup, and the directory could never be extended. A run that failed so still stored the cluster's new,
  short retention.
- **Cause:** The retention floor was the commit point minus `retention`, and a catch-up moves the commit point
  by days in seconds. A backup had one interval, and replaced its genesis before it had copied anything.
- **Fix:** The coordinator records a long lag in `Settings.downtimes`, with the write that activates its
  epoch, and `get_retention_floor` skips those intervals. That covers a restore too. A backup begins another
  interval after a gap and reports it. The earlier interval keeps its retention, and the genesis is written
  after the first successful step.
- **Test:** `SettingsTest.DowntimeDoesNotCountTowardRetention`, and `tests/end_to_end/backup/test_backup_integrity.py`,
  `test_backup_and_verify_continue_after_expired_history`.
- **Cost:** Disks also hold the simulated history of a downtime, for one retention period. In
  `catch-up-never-truncates-log` (3,000 objects, `retention` 1h, 100 h of downtime), a node's segments reach
  308 MiB instead of 4 MiB. That script fails with its disks of 128 MiB, and passes with 512 MiB. Two
  new fields in `Settings`. A run that finds a gap exits with 0 and a warning, and a restore has one interval.
- **Not chosen:** Freezing the floor for one period after each outage: a plant that stops every night would
  never delete anything.
