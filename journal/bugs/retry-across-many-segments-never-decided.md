# Slices of a backlog were decided wrongly, or never

**Found by.** The model-run test of storage (`retry-across-many-segments-never-decided`): the retry of 180,000 readings of
96 hours always got 503. The model-run code review (`large_backlog_resends_old_faults`): a late request resent cleared faults.

**Cause.** All slices of a request started at once, and each had 2.8 s for any number of sealed segments. Each slice also
selected its own newest reading for a resend.

**Fix.** A large request has phases. Recent readings go first, as before, and then the watermark. Readings in sealed
segments follow in slices of at most 256 segments, one at a time for each primary. Last, the newest late reading of each
sensor is submitted again with the resend options.

**Test.** `test_only_the_newest_state_of_a_backlog_is_resent` and `ReadingSlicesTest`. An end-to-end test of 170,000
segments of a small plant on one node passed without the fix, and was dropped.

**Cost.** One more round for a large request with resends. A request for old readings can take longer than 3 s, and a span
is still read once for each of its links.
