# A line's member record was used after its state had moved

- **Found by** AddressSanitizer, in `RevisionTest.RandomEditsConservePartsLoansAndCredits` and `RevisionTest.OneIdIsOneBodyAcrossRandomOrdersAndEdits`, which are its tests.
- **Cause.** `update_line_member` kept a reference into the state while it appended a missing `LineRecord`, which can reallocate the state. It then read and wrote freed memory.
- **Fix.** It copies the member first, and looks it up again for the update.
