# One damaged value, lost segment or absent voter blocked every backup

- **Found by:** an independent model-run test.
- **Symptom:** `backup --data-dir` failed on one flipped bit in a value file, and ignored a `lost-TIME` database. A
  segment without a copy made each `backup` time out there. If a voter failed during a cold start, the late archive
  gave 503 and each `backup` failed until that voter returned.
- **Cause:** The copy of a stopped disk was salvaged only for damage in its log. Only expiry began a new interval. The
  late archive awaited every voter that was not declared lost, and no voter becomes repaired without such a read.
- **Fix:** A stopped disk's values are read once when it is opened, and the copy is salvaged if one fails. After
  `--timeout`, a backup begins an interval behind a lost segment. The late archive uses the table's rule, for which an
  evicted voter is one of the two faults, and the other rule is deleted.
- **Test:** `StoppedDiskTest`, `BackupCopierTest.AnIntervalBeginsAfterEachLostSegment` and
  `LateArchiveTest.ColdStartReadsWithoutAVoterThatFailsDuringIt`.
- **Cost:** The gap includes up to one `segment_duration` on either side, and stays if the segment returns later.
