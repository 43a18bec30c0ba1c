# The last lane of a split took waiting for cycle time

- **Found by** the comparison of effects: `booth-b-2` 50% slower was predicted to cost 109 jobs a day, and cost 86.
- **Cause.** With 40 replications, the changed plant was predicted at 1,327 jobs for a true 1,346, so the other booths were too slow. `booth-c` had 1.056 times its modeled cycle, where the truth has 1.03.
  It gets a body only if both other lanes are full, and so often waits. The twin had a body in that lane's entry, which proved supply, although it only guesses which lane has the bodies.
- **Fix.** A lane has supply only while parts also wait before its split. `booth-c` now gets 1.022, and the effect is -83 ± 4 jobs for a true -86 ± 5.
- **What remains.** Three days give about 20 failures for each line: `booth-a` had 0.4 to 0.6 of its modeled `mtbf`, where the truth has 0.77. From seed 3000 the baseline was 29 jobs too low,
  and the effect -75 for a true -94; from seed 2000 it was -58 for -55. Both are from before this fix. The standard error of an effect has the replications' variation, and not that of the one history.
  With this and the other changes to forecasts, two stops are predicted worse: -79 jobs instead of -96 for a true -94, and -7 instead of -12 for -15. That is 2.2 and 2.9 standard errors, and was not examined.
- **Test.** `ConfoundersTest.WaitOfTheLastLaneIsNoCycleTime`.
- **Cost.** The lanes get about 40% of their former samples, and one more message for each count.
