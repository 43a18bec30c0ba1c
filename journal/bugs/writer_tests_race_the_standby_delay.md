# Four tests of the writer raced its standby delay

**Found by** CI: `ReadingWriterTest.OverloadedPrimaryIsAskedAgainAfterRetryAfter` failed once under ThreadSanitizer, after 44 ms instead of 1 s.

**Cause.** The tests were wrong. Three turned hedging off with `hedge_delay`, but a request to a primary gets its first copy after `standby_delay`, which stayed at 25 ms.
A stall of the test's thread for that long sent a copy. `AStallOfAllNodesUsesOnlyTheChainOfStandbys` waited for the mocks to see three attempts, and a fourth could start meanwhile.

**Fix.** The three set both delays. The fourth ends each request when the client has started the expected attempts. No assertion changed.

**Test.** A preloaded library delayed 15% of the calls of `epoll_wait` and `sendmsg` by up to 1.2 s. Three of the tests then failed 8 to 10 times in 20 runs.
Afterwards all tests of the file passed 40 such runs; the one of 40,000 readings was left out for its duration. Repeating a test on a busy machine had never shown this.
