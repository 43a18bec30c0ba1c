# A backup into a second directory left a gap in the first

- **Found by** the model-run test of the operator's tools (`second_backup_directory`).
- **Symptom:** after a backup into another directory, an outage longer than `retention` and a start on a nearly full disk,
  the regular backup had a gap with acknowledged readings. Only the other directory had them.
- **Cause:** the cluster recorded only the end of the last backup. `Settings.backup_lag` had the same mistake.
- **Fix:** the second run on a directory stores a random `directory_id` in its manifest. The control register has the end of each such
  directory, at most 64, and both protections begin at the earliest retained one.
- **Tests:** `tests/test_backup_directories.py`, `SettingsTest.ANearlyFullDiskKeepsWhatAnyRecurringBackupLacks` and
  `SettingsTest.TheEndOfEachRecurringBackupStaysUntilItIsAbandoned`.
- **Cost:** availability. A directory that was abandoned less than one `retention` before an outage can stop a catch-up that fills the disks,
  until `retention` is shortened. New fields in the register and the manifest, and a parameter of `PUT /v1/backup`.
- **Remains:** a directory with a single run is protected only until the next backup elsewhere. Otherwise a full backup into a new directory
  each night would stop every long catch-up. Copies of a directory share its ID.
  `tests/known_issues/identity/single_backup_run_loses_protection.py` shows the first case, as an expected failure.
