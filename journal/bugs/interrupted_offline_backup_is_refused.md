# An interrupted first offline backup left a directory that the next one refused

- **Found by** a review.
- **Symptom.** After a kill before the first manifest, `backup --data-dir` failed with "has segments but no manifest.json".
- **Cause.** Only the online backup could take over such files.
- **Fix.** Both use `find_stored_interval`. Stored history is kept if its cluster and digest match the disks'.
- **Test.** `test_run_that_has_written_no_manifest_is_continued`.
