# A backup into a second directory left a gap in the first

- **Found by** the model-run test of the operator's tools (`second_backup_directory`).
- **Symptom:** after a backup into another directory, an outage longer than `retention` and a start on a nearly full disk,
  the regular backup had a gap with acknowledged readings. Only the other directory had them.
- **Cause:** the cluster recorded only the end of the last backup. `Settings.backup_lag` had the same mistake.
- **Fix:** the second run on a directory stores a random `directory_id` in its manifest. The control register has the end of each such
  directory, at most 64, and both protections begin at the earliest retained one.
- **Tests:** `tests/end_to_end/backup/test_backup_directories.py`, `SettingsTest.ANearlyFullDiskKeepsWhatAnyRecurringBackupLacks` and
  `SettingsTest.TheEndOfEachRecurringBackupStaysUntilItIsAbandoned`.
- **Cost:** availability. A directory that was abandoned less than one `retention` before an outage can stop a catch-up that fills the disks,
  until `retention` is shortened. New fields in the register and the manifest, and a parameter of `PUT /v1/backup`.

## A directory with a single run

- **Symptom:** it was protected only until the next backup elsewhere, so a disk with 10% free deleted what it lacked.
- **Fix:** the first run also stores an ID, and the register marks its entry as `is_first_run`. Such an entry counts until a disk has less than twice
  its reserve free (`is_free_space_critical`), and is the first to be evicted from the 64.
- **Tests:** `tests/end_to_end/backup/test_backup_directories.py` with one run, `OnlyCriticalFreeSpaceExpiresWhatASingleBackupRunLacks` and `SingleBackupRunsEvictNoRecurringBackup`.
- **Cost:** with a full backup into a new directory each night, a long catch-up fills the disks to that threshold before history expires.
  Three new protocol fields and the parameter `first_run`.
- **Remains:** below the threshold the gap still occurs, and the next run and a restore report it. The cluster cannot know whether the directory will be extended,
  and full protection would let such nightly backups stop every long catch-up.
  `tests/known_issues/identity/single_backup_run_loses_protection.py` shows that, as an expected failure. Copies of a directory share its ID.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
