# The last admin token could be revoked

- **Found by:** an independent model-run test.
- **Symptom:** Concurrent revocations of the last two admin tokens both returned 204. `revoke-token --offline` revoked
  the only one.
- **Cause:** Each node checked its own copy and then wrote. The offline command had no check.
- **Fix:** The revocation of an admin token first writes an intent to the voters' table, and then reads all intents
  from a quorum, so one of two requests sees the other. It withdraws its intent if no other admin token is free of
  one. The offline command checks the file.
- **Test:** `test_concurrent_revocations_leave_an_admin_token`, and `test_token_commands_name_the_cause_of_a_refusal`.
- **Cost:** Two more quorum rounds for an admin token. Both may withdraw, so each tries five times. A token whose revocation
  ended undecided no longer counts as the remaining one.
- **Not chosen:** Serializing through the coordinator: the write of a former one could still arrive after its
  successor's check.
