# A repeated what-if ran twice after its scheduler was cut off

**Found by.** A model's review of [the fix for repeated requests](python_retry_duplicates_what_if.md). The list had two
what-ifs for one `request_id`.

**Cause.** The first attempt was stored only on the scheduler's node. Its successor accepted the second under another
ID, and the repair copied the first when the link returned.

**Fix.** An attempt with a `request_id` is first written as a tentative record, with the scheduler's epoch. Only when a
majority has that is it written as accepted. A tentative record is neither listed nor adopted, and a repetition
continues with the one of the highest epoch, as in Paxos.

**Test.** `ScenarioRequestTest.AnAttemptOfASchedulerThatIsCutOffDoesNotRunTwice`.

**Cost.** A second write to the control nodes before the 202; the runs start before it. Not measured. An abandoned
tentative record counts among the stored scenarios until it is the oldest.

**Rejected on paper.** Discarding the older of two records. A later scheduler that knows only the older one may
acknowledge it, so that rule can lose an accepted what-if.
