# A restore silently omitted the late readings of a lost file

- **Found by** a review of [an earlier fix](backup_lacks_voter_records.md), and reproduced by an independent model-run test.
- **Symptom.** Without one file of `late-readings/`, `restore` printed nothing, and the archive was empty.
- **Cause.** Nothing recorded which pages a backup has.
- **Fix.** `late-readings.index` lists their keys, and the manifest names the index. A page leaves the index before its file is deleted, so an interrupted run gives no false warning. `backup` and `restore` warn about a listed page without a file, until a run has copied its range again.
- **Not chosen.** The keys in the manifest, which is rewritten at every step.
- **Test.** `test_restore_names_a_lost_file_of_late_readings`.
- **Other site.** The manifest now names `series-claims` too, whose loss was equally silent.
