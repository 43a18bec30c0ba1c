# A live change made a line too fast for its orders

- **Found by:** the work on [the orders' limit](../order-sequences.md); an independent model-run test reproduced it.
- **How it showed:** A change to 200 bodies/s of a source with 100,000 planned orders was accepted. The lag reached 16 s, and the node 1.1 GiB with a budget of 512 MiB.
- **Cause:** Each start records the source's whole state. The limit on the product of rate and orders applied only to new orders.
- **Fix:** The check of changes and edits applies the same limit to the committed orders, and answers 400 if a source would become faster beyond it.
- **Test:** `test_change_that_is_too_fast_for_the_planned_orders_is_refused`.
- **Cost:** Such a change needs orders cancelled first.
- **Not built:** Recording only the changed order. The model already changes only that entry. But each batch of the log and each chunk of a tail [begins with a whole state](../tail-states.md),
  so deltas across them would change the log, its recovery and the sealing.
- **Left:** The check misses orders that are uncommitted. New orders are still limited by the rate in the plant file if a live change has sped up another object than their source.
