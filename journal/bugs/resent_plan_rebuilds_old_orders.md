# A repeated plan rebuilds old orders (open beyond 105,000)

- **Found by** the model-run test of the operator's tools, from a contradiction in `docs/orders.md`.
- **Symptom.** After 5,700 orders had started, sending all of them again built 700 a second time.
- **Cause.** For each new ID, a source evicts the oldest ended order beyond 5,000. The departure records of a small plant end sooner than that.
- **Fix.** The source keeps a 64-bit fingerprint of the ID and the sequence number of the last 100,000 evicted orders, which covers the largest plan
  that it accepts. They lie in a ring of 33 hash tables, so an insertion saves 16 bytes to the undo log, and the oldest table is cleared as a whole.
  A started order that gets a new sequence number adds that fingerprint too. A new order collides with a probability below 10^-14.
- **Rejected** without code:
  - The ID alone. A plant that reuses job numbers after 10,000 bodies follows the released manual, and would lose its orders.
  - A larger `OrderTable`. It takes 6 to 13 MB, and `GET /v1/orders` lists all of it.
  - A Bloom filter drops new orders that collide, and ever more of them.
  - Taking an unknown ID for started if its sequence is below the evicted ones discards a rush order, which has just such a sequence.
  - Ranges of consecutive IDs. VINs have check digits.
- **Tests.** `EvictedOrdersTest`. The first script now rebuilds no order. Neither did a cluster that built 50,000, restarted and got them again; `verify` passed there.
- **Cost.** Up to 1.08 MB of incompressible state on a source, beside a table of at least 0.39 MB. Each checkpoint, and each batch that changes the source, contains it.
  For those 50,000 orders at 250 a second, one node took 87 s of CPU instead of 74 s, and had 2.2 GB on disk instead of 1.1 GB (one run each).
  Two more record kinds belong to model version 4.
- **Why it stays open.** IDs are arbitrary text, and a rush order may have any sequence number, so telling every old order from a new one needs state that grows without bound.
  `tests/known_issues/model/resent_plan_rebuilds_old_orders.py` shows it with 120,000 orders.
- **Left.** An evicted order is new with another sequence number, at another source, or if an earlier release evicted it. One whose body is first read
  after the eviction gives it its attributes only when it is sent again.
- **Fixed since.** See [order-sequences](../order-sequences.md).
