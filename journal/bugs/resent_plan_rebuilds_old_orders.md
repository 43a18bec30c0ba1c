# A repeated plan rebuilds old orders (open)

- **Found by** the model-run test of the operator's tools, from a contradiction in `docs/orders.md`.
- **Symptom.** After 5,700 orders had started, sending all of them again built 700 a second time.
- **Cause.** For each new ID, `upsert_order` drops the oldest ended order beyond 5,000. The departure records of a small plant end sooner than that.
- **Why it is open.** IDs are arbitrary text, so telling every started ID from a new one needs state that grows without bound, in an object whose state is in
  each checkpoint and limited to 64 MiB. No code was tried; three alternatives were rejected on paper:
  - A larger table only moves the limit, and `find_oldest_ended_order` scans it for each new order.
  - A Bloom filter drops new orders that collide, and ever more of them.
  - Taking an unknown ID for started if its sequence is below the dropped ones discards a rush order, which has just such a sequence.
- **Test.** `tests/known_issues/model/resent_plan_rebuilds_old_orders.py`, an expected failure.
