# Lists, edited plants and waiting results had no memory reservation

**Found by.** The model-run review of the memory that requests take. The figures are peaks of one node with a
`memory_budget` of 128 MiB.

| Trigger | Cause | Fix | Before | After |
|---|---|---|---|---|
| 16 lists of 100 large what-ifs at once | Each read all records in one step, and kept them as a JSON tree | Pages of 51 records, a reservation for their size, and entries as text | 362 MiB | 93 MiB |
| 150 replications with 120 intervals in 80 areas | Waiting results and those of unused baselines were bounded by count only, and some were kept parsed | Each kind gets a quarter of the memory of a result, and stays serialized | 280 MiB | 127 MiB |
| 16 lists of 100,000 orders at once | The reservation counted objects, not orders | A reservation for the size of the results, and entries as text | +87 MiB | +47 MiB |
| A `plant` that adds 120,000 objects | Validation built it before any limit applied | Its entries are counted first, and reserve 2 kB each | Built, then 400 | 429 |

**What failed.** Reserving for a list after one read of 101 records still gave 143 to 160 MiB. The smaller window of runs made
the 150 replications take 40 s instead of 11 s, because only an aggregation advances it, and aggregations pause for up to 2 s.
A job that has nothing else to do now skips that pause (5 s).

**Tests.** `tests/end_to_end/what_if/test_what_if_memory.py`. The test of orders checks only the answers: the heap that loading them leaves
varies too much for a limit.

**Cost.** Concurrent large reads can get 503. With the default budget, a scenario whose runs each return over 384 KiB has fewer
than 128 runs in progress; the effect on a large cluster is not measured. A search reads four times as many pages.

**Remaining.** A record or a page is reserved only once it has arrived from the scheduler. The JSON tree of one result is bounded by
the number of worker threads and by the limit for a result, not by a reservation.
