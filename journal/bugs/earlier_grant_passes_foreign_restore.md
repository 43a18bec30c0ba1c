# A token that 436a7b59 added worked after a restore with unrelated credentials

- **Found by** a review of [an earlier fix](restore_accepts_unexpected_tokens.md), and reproduced by an independent model-run test. Both sets of credentials must come from 7ffd00f or earlier.
- **Cause.** Such a grant has the empty `credentials_id`, as does every such file.
- **Fix.** A node that starts with such grants adds a row to the voters' table that binds them to its authority. Both kinds of backup copy that row with the tokens.
- **Test.** `TokenTableTest.AGrantWithoutAnIdIsBoundToTheFirstAuthority`.
- **Limit.** A backup from before the upgrade names no authority, so a restore with its own credentials and one with others have the same input. `restore` lists the tokens that will be valid.
