# A restore revived revoked tokens, and lacked the audit log and late readings

- **Found by:** an independent model-run test.
- **Symptom:** After `backup --data-dir`, or after a `backup` that was killed once it had a manifest, a revoked admin
  token worked again and the audit log was empty. A deleted audit file older than two days was never copied again. No
  command warned.
- **Cause:** The offline backup did not copy the voters' table. The online one copied the voters' records after its
  last manifest, and read only the two newest audit files.
- **Fix:** `BackupCopier` copies the records before the first manifest of either kind of run. The manifest states
  through which commit point they are complete (`records_time`) and lists the table's files, and `restore` warns of
  any shortfall. Each run copies every audit day without a file, and 16 random others. A directory without a manifest
  is refused if its `genesis` is of another cluster, since it may now have that cluster's records.
- **Test:** `BackupCopierTest.RecordsAreCopiedOnceBeforeTheFirstManifest`, `TableBackupTest`, and
  `test_offline_backup_has_tokens_revocations_and_the_log`.
- **Cost:** An online run compares the records twice, so that a long one still has the revocations of its duration
  (not measured).
