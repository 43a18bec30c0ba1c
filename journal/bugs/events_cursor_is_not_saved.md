# `events --types --cursor-file` saved no cursor while no event matched

- **Found by** an independent model-run test, from the code.
- **Symptom.** A periodic run for rare events left no cursor, so the next one began 10 minutes before its own start, and missed the events between. An existing cursor could expire.
- **Cause.** The command dropped the progress markers that it had added to `types`, together with their cursors.
- **Fix.** The handler gets the cursor apart from the events.
- **Test.** `test_cursor_file_advances_without_a_matching_event`.
