# A withdrawn job made `oee` negative

- **Found by** the model-run tests of the request record and of the plant model. A station had an `oee` of -3.4 over 250 ms.
- **Cause.** The ideal time includes the progress of the current job. It falls when evidence withdraws or relocates that part, also by the progress from before the interval.
- **Fix.** An interval's ideal time is at least 0. Intervals that end in a model version before 4 keep their committed answers.
- **Rejected.** Keeping the progress of such a job would count work that never happened in every longer interval.
- **Tests.** `OeeTest.WithdrawalOfAJobMakesNoIntervalNegative` and `Version3ReaderTest.ANegativeOeeStaysAsItWasCommitted`.
- **Cost.** The mean `oee` of short steps can exceed that of their interval.
