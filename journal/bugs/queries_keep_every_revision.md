# A query across edits kept the model of every revision

- **Found by** an independent model-run test, as part of a known issue.
- **How it showed.** After 20 edits of 15,000 objects, KPIs or losses grew a node by 240 to 260 MiB, with a budget of 64 MiB.
- **Cause.** A replica mapped one LP after the other, so it returned to each revision for every LP, and the query leased them all. Any other unused model stayed for 5 s, in which a query loads many.
- **Fix.** The root assigns one version after the other, and the leases are gone. Beyond their limit, unused models go after 50 ms, except the last one and a revision that a switch may choose.
- **Tests.** `test_query_across_edits_stays_within_the_budget` and `ModelStoreTest.AQueryAcrossRevisionsLeavesOnlyTheLastInMemory`.
- **Cost.** A query of several LPs takes one more round trip for each switch in its interval, and merges fewer results in its tree. Not measured.
- **Limit.** Concurrent queries of different revisions each hold one model, without a reservation.
