# An upgrade with an uncommitted edit stopped the cluster permanently

- **Found by** the model-run test of upgrades under load.
- **Symptom.** 37eeff9 was stopped after it had accepted an edit, and before it had committed it. The new release
  stopped with the advice to run the previous one, which refused the converted disks. Only the backup was left.
- **Cause.** The model switch belongs at the commit point, but switches could only be appended. The coordinator
  noticed the later edit only after the nodes had raised their format version.
- **Fix.** The coordinator inserts the model switch before the uncommitted edits, and gives them the new model
  version. A node accepts this if every edit that it knows follows with its time and revision. A node that has
  missed the upgrade still knows fewer switches than the cluster, and so refuses queries.
- **Rejected.** Dropping the edit, or moving it to the commit point, would invalidate acknowledged readings of its
  added or removed sensors. Delaying the conversion would need an election without writes.
- **Tests.** `AnUpgradePrecedesAnUncommittedEdit` and `OnlyAnUpgradeMayPrecedeAKnownSwitch`. Real clusters of 37eeff9
  with three edits were also upgraded with the commit point at an edit, 1 ns before one and 1 ns after one.
- **Cost.** No change of a format. Speed was not measured.
