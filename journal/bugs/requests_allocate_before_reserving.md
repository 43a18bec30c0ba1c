# Three requests allocated memory that they had not reserved

**Found by** an independent model-run test of 436a7b59. The tests are in `tests/end_to_end/api/test_request_memory.py`.

| Showed, with a budget of 512 MiB | Cause | Fix | Afterwards |
|---|---|---|---|
| 1,800 concurrent trends of 10,000 steps took a node to 1.5 GiB. | Each allocated its points before it waited for its reservation. | It reserves the points and their text first. | 222 MiB |
| Station KPIs always got 503 from about 33,000 rows. | Rows were JSON values of 4 kB, and the samples could not be reserved beside them. | A row becomes text when its step ends, and the request's reservation covers its samples. | 40,000 rows are answered |
| One what-if with 1,800 changes of 1,000 stations took a node to 1.5 GiB. | Each run queued 1.8 million values, which admission did not count. | A what-if gets 429 if its values, at 320 bytes each, exceed the memory for runs. [Each run reserves them](wide_what_if_is_refused.md). | 429, and 235 MiB |

**Cost:** with the default budget, a what-if sets at most about 630,000 values instead of 2,000,000.

**Fixed since:** [validating the changes built their list first](changes_are_listed_before_their_limit.md), which was the growth to 235 MiB.
