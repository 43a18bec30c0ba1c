# Token commands lost updates and tokens

- **Found by:** the model-run test of the operator's tools (`concurrent_token_commands_undo_revocation`,
  `credentials_create_replaces_tokens`).
- **Symptom:** After concurrent commands, a revoked token got 200. Without `token-hashes.json`, `credentials
  create` overwrote `admin.token`.
- **Cause:** The commands read and replaced files without a lock, and `create` looked only for the hash file.
- **Fix:** All four commands lock the directory. `create` fails if tokens exist without their hashes.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_concurrent_token_commands_all_take_effect` and
  `test_credentials_create_replaces_no_token`. Both fail on 37eeff9.
- **Cost:** After a first `create` that is killed among its token files, the operator must move `tokens/`
  away.
- **Not chosen:** Hashing the existing files again, which would bring revoked tokens back.
