# A kill during a release of history looked like disk damage

- **Found by** an independent model-run test of the known bugs.
- **Symptom.** After its restart the node reported thousands of damaged segments, and "check its disk".
- **Cause.** The segment writer erased the files before the log had the batch's new list. Retention had the same order.
- **Fix.** The records of a batch that only erases segments become durable first.
- **Test.** `DiskStorageTest.ErasesNoSegmentBeforeTheRecordsOfItsBatchAreDurable`. Ten kills of real processes reported no damage.
- **Cost.** One more sync of the log for each group of erasures; not measured.
