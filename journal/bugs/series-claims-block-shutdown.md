# Claims of series delayed a shutdown for minutes

**Found by.** The model-run test of storage, after line protocol had reached 60,000 sensors.

**Cause.** Retiring a log file moved each lasting value to a file of its own, with two syncs, in one uninterruptible loop.

**Fix.** A call of `maintain_files` moves at most 128 values and continues in the next. The script's node exits in 0.5 s.

**Test.** `DatabaseTest.ARetirementOfManyValuesTakesSeveralCalls`.

**Cost.** A pause of 5 ms after each step. The log is still freed only after the last move, and a restart repeats the moves.

**Rejected.** Appending the claims to the log again would rewrite all of them at every retirement.
