# A restore accepted tokens that it should not have, without a word

- **Found by:** an independent model-run test.
- **Symptom:** A token that was revoked after the backup worked again. `revoke-token` did not record a token that was
  only in the cluster. Nodes with unrelated credentials accepted a restored token, if 7ffd00f had created both sets.
- **Cause:** A later revocation and none give the same backup. The command returned if the file lacked the name. All
  files of earlier releases have the empty ID.
- **Fix:** `restore` lists the tokens that will be valid, with the time of the backup's records, and `backup
  --data-dir` adds the revocations of any surviving disk. `revoke-token` writes each hash of the name to the file.
  Without an ID, a grant has the hash of the authority's public key. Grants that already have the empty ID stay valid
  with any such file.
- **Test:** `test_offline_backup_has_tokens_revocations_and_the_log` and
  `test_earlier_token_file_and_reload_still_work`.
- **Further:** `restore` also reads the revocations of any former database in `data_dir`, and the node delivers them through
  its outbox (`test_restore_keeps_the_revocations_of_a_former_database`).
- **Cost:** One more request in `revoke-token`.
