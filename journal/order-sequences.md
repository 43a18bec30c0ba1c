# Telling a repeated order from a new one

**Problem.** Fingerprints of evicted orders [dropped the second cycle](bugs/wrapped_job_numbers_drop_orders.md) of a wrapping job number,
and a plan beyond 105,000 orders [was built again](bugs/resent_plan_rebuilds_old_orders.md).

**Wraps.** A sequence wraps if its highest value ever is a usual limit of a counter. Only the last option was built.

| Option | Result |
|---|---|
| Ignore the fingerprints of such a source | Order 0 starts before 9,999, and a repeated plan is built again |
| Unwrap each order alone | A request arrives in increasing order, so 0 precedes the 9,999 that shows the wrap |
| Unwrap, with one letter in the logged value that says how far the request reaches | The order, the skipping and the fingerprints work across the wrap |

Planners also use 9,999 to put an order last. Taken for a wrap, that order was built first, and a resent plan of 8,000 orders built 3,001 again.
So a limit counts only once another value has come within 100 of it.

The same distance keeps one outlier, such as 999,999, from ending the wrapping. Each order stores its cycle, so that the API can list its original sequence.

A plan that ends exactly at such a limit and is resent in several requests has the sequences of a wrap. Only the IDs can tell them apart. One that ends
in more digits than any limit has cannot wrap, so its fingerprints of earlier cycles apply. With shorter IDs it [gets 409](bugs/resent_page_without_attributes.md), unless [its attributes or a stated cycle](bugs/wraps_drop_or_rebuild_orders.md) tell.

**Forgotten orders.** Each page of fingerprints has a range of sequences, which outlives it. An order in that range, and below
all remembered pages, is listed as rejected, because a rush order looks the same. A what-if clears the range.

**Fast lines.** Each start records the [whole table](bugs/order_table_deltas_stall_node.md), so the cost is the product of rate and size. One node on a busy host, one run of 8 s each:

| Bodies a second | Orders | Highest lag, s | CPU | Peak memory, MiB |
|---|---|---|---|---|
| 10 | 100,000 | 1.2 | 29% | 204 |
| 50 | 100,000 | 3.6 | 230% | 489 |
| 200 | 100,000 | 29 | 568% | 1,819 |
| 200 | 20,000 | 1.4 | 55% | 195 |
| 1,000 | 10,000 | 2.1 | 94% | 314 |

A source now limits that product to two million, but always takes one full request. Counting a full table in the event-rate limit would refuse fast plants that have no orders.
A change that speeds up a line with a large plan [has the same limit](bugs/faster_line_with_large_plan.md).
