# After an upgrade or a restore, a nearly full disk expired history that no backup had

- **Found by** the model-run test of the storage fixes (`upgrade_expires_history_before_backup`).
- **Showed** as 410 for an acknowledged reading, and a gap in the backup. It took a last backup on 37eeff9, a downtime longer
  than `retention` around the upgrade, and a nearly full disk. A restored cluster lost the history after its backup in the same way.
- **Cause:** `raise_retention_floor` took an absent `ControlState.backup_time` for a cluster without backups. Earlier releases
  never wrote that field, and `restore` did not either.
- **Fix:** without a `backup_time`, the floor is not raised while the retained history begins in an earlier model version,
  because an unrecorded backup may end anywhere in that part. `restore` records the restored time as `backup_time`.
- **Test:** `SettingsTest.ANearlyFullDiskKeepsWhatAnEarlierReleasesBackupMayLack` and `tests/end_to_end/backup/test_restore_retention.py` failed before.
  `SettingsTest.ANearlyFullDiskIgnoresAnUpgradeThatHasExpired` checks that the protection ends.
- **Cost:** availability. A catch-up after an upgrade or a restore can now fill a disk, and commit then stops until a backup
  runs or `retention` is shortened, as for any cluster with a backup. No format change. Not measured.
- **Not chosen:** the time of the upgrade as `backup_time`, which loses the history between the last backup and the stop.
  Protecting a new cluster that has never had a backup: without a backup job, its disks would fill in every long catch-up.
