# A source ignores orders after their job numbers wrap (open)

- **Found by** the model-run test of the plant model's fixes. With a job number that wraps at 10,000 as both `id` and `sequence`, `simulate` built 10,000 of 12,000 orders.
  37eeff9 built all. Its manual forbids only a `sequence` that restarts each day.
- **Cause.** The [fingerprints of evicted orders](resent_plan_rebuilds_old_orders.md) match those of the second cycle.
- **Why it is open.** Such an order equals one of a repeated plan in every field, so a rule for single orders gets one of the two wrong. No code was tried.
  Removing the fingerprints would rebuild orders in a plan that is sent whole, which the manual recommends, whereas a wrapping `sequence` also misorders the plan at the wrap.
- **Test.** `tests/known_issues/model/wrapped_job_numbers_drop_orders.py`, an expected failure.
- **Fixed since.** See [order-sequences](../order-sequences.md).
