# A step of a catch-up exceeded the disk's reserve

- **Found by** the model-run test of the operator's tools (`full_disk_blocks_backup`).
- **Symptom:** a catch-up left no free byte on a one-node cluster's disk of 128 MiB, in 2 of 2 runs. The node then answered 503, so `backup`,
  which should end such a stop, failed. Five nodes with 96 MiB kept 2 MiB. With 6,000 objects, a node used 115 MiB of the full reserve of 256 MiB.
- **Cause:** a full disk only prevents new steps. The two that have started, of up to 1,024 segments or 8 s each, are still written.
- **Fix:** while a disk is nearly full, both limits are an eighth. This is a larger margin, not a bound in bytes.
- **Also:** a cluster younger than `retention` raised its floor to times before its start. Each took an epoch and logged that history expires.
  The floor now counts from `start_time`.
- **Tests:** `BulkStepsTest.ANearlyFullDiskLimitsTheLengthAndDurationOfSteps` and `SettingsTest.ANearlyFullDiskChangesNoSettingUntilHistoryCanExpire`.
- **Cost:** up to eight times the checkpoints in a catch-up on a nearly full disk. Not measured.

The test of that fix filled the same disk again in 1 of 3 runs. A step of full length took about 45 MiB, and a disk of 128 MiB is nearly full only
below 48 MiB. Steps are now also short below 768 MiB of free space, whatever the disk's size, and the script passed 4 of 4 runs.
`BulkStepTest.ASmallDiskShortensTheStepsBeforeItIsNearlyFull` shows it.
