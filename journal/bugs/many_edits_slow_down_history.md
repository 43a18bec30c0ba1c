# Many edits slowed down backups and queries

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** After 200 edits, a backup with nothing to copy took 8 to 12 s of CPU time instead of 0.03 s, and after 600 over 150 s.
- **Cause.** `SegmentLayout::get_version` computed the first index of each later version from the start of history, so it was quadratic in the edits.
- **Fix.** One pass over the versions, up to the segment's.
- **Test.** `SegmentLayoutCostTest.OldSegmentsAreFoundInOnePassOverTheVersions`.
- **Left.** A lookup is still linear in the edits, and so is the construction of a layout.
