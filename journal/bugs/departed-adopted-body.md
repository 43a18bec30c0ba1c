# Bodies that had left got 404

Scripts: `departed-adopted-body`, `departed-body-of-removed-source`, `departed-body-started-before-retention`,
`shipped_body_denied_after_reader_edit`, `generated_id_not_found_after_source_removal`.

- **Found by** the model-run tests of the request record and of the plant.
- **Symptom:** `GET /v1/parts/ID` gave 404 for a shipped body that was adopted, had entered before `history_start`, or whose
  source had been replaced, taken out of service, or had gained or lost a reader.
- **Cause:** the revision at the query's time selected one search for all of history. That search equated serial numbers with
  hand-offs, and ended at the first expired probe.
- **Fix:** the departure record is read whatever the present readers. A serial number is bisected on its origin's own counter
  (`is_entry_pending`). Then each run of versions without records is searched: its orders, also evicted ones, and its first retained state.
- **Tests:** `test_every_departed_body_is_found` and `test_body_is_found_after_its_entry_expires` in `tests/end_to_end/plant/test_edited_history.py`.
- **Cost:** an ID without a record loads each retained revision, and may take two plant queries for each. Not measured.
- **Not done:** a body that left without a record has its trace and `last_seen`, but no `departure`. No state has its fate, and
  deriving one would change answers about stored history.
- **Checked since.** The `openapi.json` of 37eeff9 promises a `departure` only for an ID that a reader can supply.
