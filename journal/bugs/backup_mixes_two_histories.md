# `backup` appended a history that contradicted the directory

- **Found by:** the model-run test of leads.
- **Symptom:** After a one-node cluster was put back to a copy of its disk, the restored backup failed
  `verify`.
- **Cause:** Only `cluster_id` was compared.
- **Fix:** Before it writes, a run compares the version switches, and the digest of its files at `last_time`
  with the cluster's. It fetches again whatever an interrupted run left after `last_time`.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_backup_refuses_a_cluster_with_another_history`. It fails
  on 37eeff9.
- **Cost:** Each run decodes one segment of each LP and asks for one summary (not measured).
