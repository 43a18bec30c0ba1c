# `restate` guessed what a buffer covered

- **Found by** an independent model-run test.
- **Symptom.** One gateway's buffer ended another's outage, or left that of its own stopped station in another LP. A ring buffer with the last 5 of 20 s gave 6 jobs for 21, as observed.
  A buffer that began after `--to` was ignored. `fault=1` and `fault=0` of one timestamp were applied in reverse.
- **Cause.** Marks were grouped by LP and time, one late reading ended them all, and the archive ordered equal identities by their bytes.
- **Fix.** [Marks and late readings name their source](../outage-sources.md), and those of line protocol their arrival. `OutageCoverage` compares each buffer with its outage, also beyond `--to`.
- **Tests.** `OutageCoverageTest`, `LateStoreTest.EqualReadingsKeepTheMaximumOfTheirProvenances` and `test_late_lines_of_one_timestamp_keep_their_order`.
- **Cost.** Up to 13 more bytes for each late reading, before compression. If an outage is open at `--to`, the later late readings are read once.
