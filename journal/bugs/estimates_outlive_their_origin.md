# Estimates outlived the objects and values from which they were derived

- **Found by** a model-run review with edits of running plants.
- **Symptom.** After an edit removed a station that the plant lacks, its line kept the factor 2/3, and a what-if had 13,888 jobs for 10,000.
  A `travel_time` that was corrected to its estimate of 2.4 s became 2.88 s at the next gap. Removed lines kept supplying the common factor.
- **Cause.** Only a member's reply discarded a line's observations, and a removed object does not reply. A travel factor is computed for the times of the
  previous survey, but multiplied the current one. Only a line's own report erased its former one.
- **Fix.** A gate stores a digest of its line's objects, and an edit that changes it erases the line's observations. A conveyor takes a factor only for the
  time that it has reported before. An edit erases the reports of objects without a gate.
- **Tests.** `OutdatedEstimatesTest`.
- **Rejected.** Comparing the digest at the next survey: the old factor would last for up to 64 jobs. Comparing `gate_dependents`: they do not describe a reader's section.
- **Left.** A state of version 5 has no digest until its next survey, so an edit within 64 jobs of the upgrade keeps the factor. The report of a line whose gate stays silent does not expire.
