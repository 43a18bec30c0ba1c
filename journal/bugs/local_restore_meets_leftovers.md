# The files of an unfinished `cluster up` made its directory unusable

- **Found by** the model-run test of the fix for an interrupted local restore.
- **Symptoms:** `--backup` after a failed `--plant` restored the data, but each start then failed with 409. A start without `--backup` after an
  interrupted restore made the directory refuse the repeated restore.
- **Causes:** `pending-genesis` stayed and was sent to the restored nodes. The start created empty data directories.
- **Fix:** a restore deletes `pending-genesis`, and a start refuses a directory that has only `pending-data`.
- **Tests:** `test_local_restore_follows_a_failed_creation` and `test_local_restore_replaces_a_config_without_data`.
- **Cost:** none.

The test of that fix found that `cluster restart` still created the empty data directories, and that an old `pending-data` made `cluster up` refuse
to repeat a failed `--plant`. Every command that starts nodes now has the check, and a creation deletes `pending-data`
(`test_no_command_starts_a_node_after_an_interrupted_restore`).
