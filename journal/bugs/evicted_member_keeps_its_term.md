# An evicted member kept its term, which lost readings and duplicated parts

- **Found by** two independent model-run tests, from reading the code. Random fault runs, the simulator and the Spin models had missed it.
- **Symptom.** After a power cut with one empty and one old disk, 12 to 14 of 40 acknowledged readings vanished on every node. In a running cluster,
  a replacement that failed before its epoch was activated gave 10 or 11 duplicated parts in the committed state, and commit then stopped.
- **Cause.** `keep_evicted_disks` gave such a member its whole record from the previous configuration, with `continued_term`. The epoch's end so listed
  the ended term as continued, with a batch count of 0, and a tail of that term sealed its void history. A peer that had skipped the unactivated epoch
  saw an unchanged term, and kept the dead primary's events.
- **Fix.** The member gets only the former machine's identity. Registers of format 5 may have the value, so its readers changed too: only an active member
  continues a term, and a listed term counts only if the commit point has a batch of it. Every primary of an epoch that has committed anything has one.
- **Tests.** `TakeoverTest.AReplacementThatFailsAtAnyStepEndsTheTerm`, `TheStoredTermOfAnEvictedMemberHasEnded` and
  `ReplicaTest.LacksTheHistoryOfAListedTermWithoutACommittedBatch`, each with a mutation.
- **Simulator and model.** The fault "failed replacement" stops a primary's new disk in its first recovery, while another member of the log is absent. With the old code, as the mutation
  `continue_term_of_failed_replacement`, seed 563 of that build had differing copies of a segment. The fault needs a disk that has the genesis already: an empty node is evicted before it has fetched that,
  and 532 attempts with one never kept the term. `spec/takeover.pml` has the fault too, and finds `BROKEN_RESTORE_TERM_OF_EVICTED_NODE`.
- **What failed.** A first test stopped the replacement after a fixed 100 ms, by when its epoch was active. Of 15 lifetimes from 2 to 80 ms, only 10 ms
  showed the bug, so the test tries every millisecond.
- **Left.** A segment that an earlier release sealed from void history stays as it is. `verify` detects it.
