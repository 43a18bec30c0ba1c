# A token that 436a7b59 added works after a restore with unrelated credentials

- **Open.** Found by a review of [an earlier fix](restore_accepts_unexpected_tokens.md), and reproduced by an independent model-run test. Both sets of credentials must come from 7ffd00f or earlier.
- **Cause.** Such a grant has the empty `credentials_id`, as does every such file.
- **No fix was built.** A backup of 436a7b59 does not say which authority it had, so a restore would have to drop these tokens for the right credentials too. `restore` lists the tokens that will be valid.
- **Test.** None; it needs the programs of both releases.
