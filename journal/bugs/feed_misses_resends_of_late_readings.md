# The feed did not count some resends of late readings

- **Found by** the checker, twice on an overloaded machine: `P2 feed count` had 35,442 readings in history for 35,441 acknowledged, and 92,602 for 92,601.
- **Symptom.** With late readings and pauses of nodes, history had 26,934 resends, and the feed reported 26,924. A comparison of identities showed that each surplus record was a resend.
  None of the 28,104 refused readings was in history, and no acknowledged one was missing. The surplus of the checker's second failure was a resend too.
- **Causes.**
  - The writer skipped the resend of a reading that was not archived yet, since the retry would list it. A retry listed only the resend of each sensor's newest late reading, and none in a sealed segment.
  - The copy that carries a watermark ahead of an overdue round could store a resend, but its response is ignored.
  - After a lost response, the retry did not find a resend that was sealed with a later reading of its sensor.
- **Fix.** The writer reports a resend at its first listing, and skips it in the retries. The copy has no `resend_late`. The primary lists the stored resends of all late readings of a request, like those of duplicates,
  and each replica keeps its last 256 sealed resends in memory for that.
- **Result.** The feed missed 10 of 30,050 resends before, 3 of 67,466 without the sealed resends, and 0 of 208,496 with them.
- **Tests.** `LateReadingTest.ResendIsReportedOnceWhicheverResponsesListIt`, `ReadingWriterTest.AnOverdueRoundDoesNotDelayTheNextWatermark`, `ResendTest.ARetryWithANewerLateReadingListsBothResends` and `ResendTest.ARetryListsAResendThatIsSealedWithALaterReading`.
- **Cost.** A second search of the tail for a request with late readings and `resend_late`, and a further pass over the sealed chunks that have resends; not measured.
- **Limit.** A restart of the primary, or a copy of its tail, between the seal and the retry loses those 256.
