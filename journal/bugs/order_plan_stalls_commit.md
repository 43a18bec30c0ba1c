# A plan of 100,000 orders stalled commit

Scripts: `order_plan_stalls_commit`, `large_order_plan_stops_commit`. Found by the model-run tests of stress and of the plant.

- **Symptoms.** The largest documented plan, sent twice, gave 46 s of lag and gigabytes of log.
- **Causes.** Each order scanned all orders three times. While one instant took seconds, each wave wrote the source's whole state again.
- **Fix.** `OrderTable`: a hash table in the state, with tournament trees for the first planned and the oldest ended order. Its pages have up to 1,024 orders, because each search for another record skips them one by one. It converts the blocks of model version 3 at its first use. The repeated writes are fixed as in [corrupt_reader_exhausts_memory](corrupt_reader_exhausts_memory.md).
- **Tests.** `OrdersTest.CostOfAnOrderDoesNotGrowWithThePlan` failed before. Two further tests cover random updates and the conversion.
- **Cost.** A full source has 5.2 MB of state instead of 3.2 MB. Two record kinds belong to model version 4. Each batch that changes a source still contains its whole state.
- **Failed attempt.** With the table alone, the lag was 2.8 to 5.7 s on a saturated machine. Most of the primary's time went to the delta encoder, which searched the whole state for a shift. It now searches 64 KiB in each direction, so a larger shift is stored as literal bytes.
