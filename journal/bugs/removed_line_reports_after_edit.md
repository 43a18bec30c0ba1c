# Removed lines still supplied the common factor

- **Found by** the first run of a review's script against [its fix](estimates_outlive_their_origin.md).
- **Symptom.** 135 s after an edit had removed three lines, the remaining one had their factor: 40 ms for 50 ms.
- **Cause.** A line's report takes a minute. The edit erased the stored reports, and those in transit arrived afterwards. In the unit test, none was in transit.
- **Fix.** The edit also erases the pending reports of objects without a gate.
- **Test.** `OutdatedEstimatesTest.RemovedLinesSupplyNoCommonFactor` now edits while a report is pending.
- **Cost.** None.
