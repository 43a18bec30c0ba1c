# A hold that ended with the highest watermark hid the next outage

- **Found by** UBSan, and a review of the first fix.
- **Symptom.** A holder sent the watermark 2^63 - 1 and lost its hold. Adding 2 s to that overflowed on the primaries.
  After the first fix, a second hold of the source that ended with the same watermark got no outage marks in that epoch.
- **Cause.** `OutagePlanner` remembers a loss, by source and watermark, until that watermark is 2 s old. One in the far future never is, so the next loss counted as planned.
- **Fix.** It remembers an expiry with the watermark that it uses for the marks, which is at most the current time.
- **Test.** `HoldTest.EachHoldThatEndsWithTheHighestWatermarkIsLogged`, which also runs under UBSan.
- **Cost.** None.
