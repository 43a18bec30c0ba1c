# A refused reading takes the lag past 2 s without any fault

- **Open.** Found by the simulator's seed 1399, with a `memory_budget` of 1 MiB.
- **Cause.** The commit point stood at 0.65 s for half a second, apparently for a silent holder, while node 5 was short of memory. That node refused a reading of a writer without a hold, which
  never repeated it. The commit point stays before such a reading for 3 s, [as documented](../../docs/ingest.md#overload), although the other writers were admitted again after 0.6 s.
- **Frequency.** 1 of the 2,000 fixed seeds. Of 1,200 further seeds without faults none fails, as with 436a7b59. The code in `src/flow` is that of 436a7b59.
- **Test.** `simulator.expected_failure_of_seed_1399`. A change of timing can make that seed pass without a fix; there is no scripted test yet.
- **No fix was attempted.** A shorter wait would make the retries of real clients late. Exempting overload from the simulator's bound would hide other stalls.
