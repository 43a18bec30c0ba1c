# The trace of a departed body with a generated ID was missing

An independent model-run test that checks recorded requests found the first symptom. Such an ID has no departure record, so `GET /v1/parts/ID` bisects its source's history for the serial number, and follows the body from there.

| Symptom | Cause | Fix |
|---|---|---|
| 404 for a body of a source that edits had added | Presumably this one, since the record was not kept: a removed source counted as having given every number, so the bisection ended at the removal if a later edit restored the source | A removed source keeps its next number |
| 404 for a body after a correction had made its source skip numbers (found while reading the code) | The bisection ignored `SerialOffsetRecord` | It adds the offset |

- **Tests.** `test_bodies_of_a_restored_source_are_found` and `test_bodies_are_found_after_a_source_skips_serial_numbers`.
