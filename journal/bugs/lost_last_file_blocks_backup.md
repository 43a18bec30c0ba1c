# A lost last file kept a backup from copying retained history

- **Found by** the model-run test of the operator's tools.
- **Symptom.** The newest file of a backup was missing, and the next run came within one segment of `retention`.
  It copied nothing, or skipped retained history as expired and exited with 0.
- **Cause.** Without that file, the digests are compared one segment earlier. The expiry of that time was taken for
  the expiry of the backup's end.
- **Fix.** The run then continues from the backup's end. It begins another interval only if that has expired too.
- **Test.** `test_backup_continues_after_a_lost_last_file_near_expiry`.
- **Cost.** In this case no digest can be compared, so only the cluster ID, the commit point and the switches show
  that the cluster continues the backup's history.
