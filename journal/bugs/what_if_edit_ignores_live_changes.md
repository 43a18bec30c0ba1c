# A what-if's edited plant could exceed the event rate

- **Found by** reading the code.
- **Symptom.** A live change made one conveyor fast, and an edit the other. `plant apply` refused the edit, but a what-if accepted it.
- **Cause.** The what-if checked the edited file without the live changes that its runs keep.
- **Fix.** It reads the committed overrides at its `at`, with the query that edits use.
- **Test.** `test_edited_plant_of_a_what_if_is_checked_with_the_live_changes`.
- **Cost.** One more query of the whole plant for a what-if with `plant`.
