# The simulator blamed a node for a tail that an old register had forgotten

- **Found** by simulator seed 1361, after other changes had shifted its random draws. The fault was in the test.
- **How it showed.** All five control nodes returned with disks that were 14 s old, which exceeds the fault model. The recovery then voided 84 ms of a tail after the old commit point, which had been committed since. The cluster stopped and named the cause, as it must.
- **Cause.** No node of that log can know of the later commit. The check of last copies is off for 1 s after such a loss, for another reason, and that hid the deletion unless the machines were down for nearly all of that second.
- **Fix.** On those five disks, `CopyChecker` protects the history through the old register's commit point. That applies only to its check of the last copy, whose time limit is unchanged. At first it also weakened that of three copies, which a review found needless.
- **Test.** Seed 1361.
