# Two mistakes in a plant file passed unnoticed

Also omitted_share_closes_route.

- **Found by** the model-run test of known leftovers. A downloaded file kept the offsets of its former `time_zone`, and a successor without a share got no parts.
- **Cause.** Nothing compared the offsets with the zone, and only the import of tables required each share.
- **Fix.** Both are errors in a new file. The offsets are compared in 2018 to 2022, so that a file from another tzdata release stays valid. A stored file is exempt (`FileOrigin`).
- **Failed attempt.** Comparing an edit's offsets with tzdata refused those that a cluster had stored for that zone. Edits keep their own rule.
  The check also refused a user's own list with one recent transition, which is now exempt.
- **Tests.** `NewFileTest`.
- **Cost.** A file with an omitted share needs an explicit 0 before its next edit or simulation.
- **Left.** Two zones that have differed only since 2023 are not told apart.
