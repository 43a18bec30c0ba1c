# An interrupted `cluster init` could not be finished

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** Only node 0 had the genesis, and a repeat was refused. An interrupted `cluster up --backup`
  could not be repeated either.
- **Cause:** The genesis has a random id, and only the interrupted process knew it.
- **Fix:** A repeat reads it from `GET /v1/cluster/pending`, if no node has been in an epoch and the
  configuration is the same. `cluster up --backup` restores under another name and renames the directory.
  It writes `node-config.json` before that, because data without it could be neither started nor restored again.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_interrupted_init_is_finished` and
  `test_interrupted_local_restore_can_be_repeated`. Both fail on 37eeff9.
  `test_local_restore_replaces_a_config_without_data` covers an interruption just before the rename.
- **Cost:** One new route.
