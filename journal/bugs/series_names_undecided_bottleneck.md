# A what-if's series named a bottleneck that the data did not decide

- **Found by** the author of the [rule for bottlenecks](../bottleneck.md), which had left it.
- **Cause.** Each interval of `series` had the station with the highest load. Over an hour, even the first candidate is right in only 44% of the answers, and the rule decides none.
- **Fix.** The series names no station, and runs no longer compute those loads. Stored results keep theirs.
- **Test.** `test_bottleneck_has_the_candidates_that_the_data_does_not_separate`.
- **Cost.** A series with intervals of a day names none either. Ask for that window instead.
