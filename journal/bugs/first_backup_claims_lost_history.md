# A first backup with an early lost segment claimed all history, and never restored

- **Found by** an independent model-run test.
- **Symptom.** A segment without an intact copy lay in the first step of a new backup. The manifest named the whole interval, every run exited with 1, and `restore` failed.
- **Cause.** The new archive started with the cluster's interval, which only a successful step replaced. The copy around the lost segment therefore began at the commit point.
- **Fix.** A new archive starts with an empty interval.
- **Test.** `test_first_backup_goes_around_a_lost_segment`, which also restores. The earlier reproduction checked only the manifest's end.
