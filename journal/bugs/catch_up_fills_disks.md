# A catch-up filled the disks, and a backlog expired before its backup

- **Found by** the model-run tests of storage and of holds (`catch-up-never-truncates-log`, `hold_expires_history_before_backup`).
- **Showed** as full disks of 128 MiB after 100 h of downtime with `retention` 1h, and as a gap in a backup that ran every 5 s
  while a source held the commit point for twice the retention.
- **Cause:** the space is sealed history, about 3 MiB for each simulated hour; the log stays below 10 MiB. Downtime never expired,
  because the cluster did not know what a backup still needed. For the same reason a stall without a new epoch protected nothing.
- **Fix:** `backup` records its end in the register. If that trails wall-clock, it stays until one retention after the run.
  When a disk is nearly full, the coordinator raises the floor to the commit point minus `retention`, but never past that end.
- **Test:** `SettingsTest.ANearlyFullDisk...` (two) and `SettingsTest.TheEndOfABackupStaysForOneRetentionAfterItsRun`.
- **Cost:** an epoch for each such step, and for a backup whose end trails by 1% of the retention; one route and four fields. Not measured.
- **Remaining:** with a backup that does not run, the disks still fill. The history exceeds them, so the only alternative deletes
  what the backup lacks. In a new cluster that has never had a backup, a nearly full disk deletes history that is older than `retention`.
- **Not chosen:** deleting only the downtime's history, which may hold the gateways' backlog. Counting every lag as downtime,
  with which a source of constant lag would stop all expiry.
