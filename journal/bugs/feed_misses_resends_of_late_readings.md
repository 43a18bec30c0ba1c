# The feed did not count some resends of late readings

- **Found by** the checker, once on an overloaded machine: `P2 feed count` had 35,442 readings in history for 35,441 acknowledged.
- **Symptom.** With late readings and pauses of nodes, history had 26,934 resends, and the feed reported 26,924. A comparison of identities showed that each surplus record was a resend.
  None of the 28,104 refused readings was in history, and no acknowledged one was missing. The checker's own record of the first failure was not kept.
- **Causes.**
  - The writer skipped the resend of a reading that was not archived yet, since the retry would list it. A retry listed only the resend of each sensor's newest late reading, and none in a sealed segment.
  - The copy that carries a watermark ahead of an overdue round could store a resend, but its response is ignored.
- **Fix.** The writer reports a resend at its first listing, and skips it in the retries. The copy has no `resend_late`. The primary lists the stored resends of all late readings of a request, like those of duplicates.
- **Tests.** `LateReadingTest.ResendIsReportedOnceWhicheverResponsesListIt`, `ReadingWriterTest.AnOverdueRoundDoesNotDelayTheNextWatermark` and `ResendTest.ARetryWithANewerLateReadingListsBothResends`.
- **Cost.** A second search of the tail for a request with late readings and `resend_late`; not measured.
- **Limit.** That of [a lost response](feed-miscounts-resends.md).
