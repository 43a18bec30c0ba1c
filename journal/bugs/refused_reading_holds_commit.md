# A refused reading took the lag past 2 s without any fault

- **Found by** the simulator's seed 1399, with a `memory_budget` of 1 MiB.
- **Symptom.** Node 5 was short of memory for half a second, and refused a reading of a writer without a hold, which never repeated it. The commit point stays
  before such a reading for 3 s, [as documented](../../docs/ingest.md#overload), although all other writers were admitted again after 0.6 s.
- **Cause.** Nothing kept that reading from being admitted. But the admission queue was full of a holder's requests that waited for the admission horizon,
  and a full queue refused its newest request. In a trace of that seed, all nine such refusals came at the request's arrival.
- **Fix.** A full queue first refuses the newest request of a holder that cannot be admitted yet. Its hold protects it, and commit does not need it now.
- **Test.** `FlowTest.TheRequestsOfADelayedHolderDisplaceNoWriterWithoutAHold`. Seed 1399 fails on a38c192c and passes with only this change; it is among the fixed seeds again.
- **Cost.** None measured. The search is linear in a full queue, which has at most 6,600 requests with the default budget.
- **Left.** A writer without a hold is still refused after 2 s of overload, or if admissible requests and those of such writers fill the queue. The 3 s then apply.
- **Rejected.** A shorter wait would make the retries of real clients late. Exempting overload from the simulator's bound would hide other stalls.
