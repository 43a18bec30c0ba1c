# A what-if with `precision` differed from one with its number of replications

- **Found by** an independent model-run test.
- **Symptom.** With the default extension, 4 of 60 seeds had another `extension.to` and overall cost than the request with `replications` set to the reported number.
- **Cause.** Each repetition had its own number of replications. A short extension that was unsettled with 6 could be settled with the final 9.
- **Fix.** A repetition has at least as many replications as the one before. If the last has more than the first, the shorter extensions are judged again with that number.
  The longer result is kept meanwhile, and is final if they are all still unsettled. If the minimum decided the number, the result's `request` has that number instead of `precision`, so it still reproduces the result.
- **Rejected.** Extending whenever any prefix of the replications is unsettled. That needs no second pass, but the noise of five replications would lengthen all other requests too.
- **Tests.** `test_default_extension_is_that_of_the_final_count` (seed 400 failed before), and `ExtensionTest.PrecisionJudgesEachExtensionWithTheFinalCount`. 120 seeds are now equal.
- **Cost.** The shorter extensions run twice if the number grows. Since each doubles the time, that is about one more run of the final length for each replication; not measured.
