# One object's history took 1.5 GB

**Found by.** The model-run stress test, with 8 h of a store of 1,000 bodies.

**Cause.** The response limited the number of states but not their size, kept them as a JSON tree, and reserved no memory.

**Fix.** States are kept as text, a response is truncated at 16 MiB, and one above 64 KiB reserves its size as query memory.
Three such reads at once peak at 162 MiB.

**Test.** `test_history_of_large_states_is_truncated_by_size`.

**Cost.** Such a history takes several requests, and can get 503 beside other queries.

**Remaining.** `GET /v1/orders` builds an unreserved tree of the planned orders, one request at a time.
