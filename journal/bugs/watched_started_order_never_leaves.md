# A watched order never left, or was unknown

Scripts: `watched_started_order_never_leaves` and `watched_own_order_is_unknown`.

- **Found by** the model-run test of what-ifs.
- **Symptom:** a body between its source and its first reader left with probability 0. A what-if's own order was
  `unknown` unless it left in some run.
- **Cause:** with readers, the part has a generated ID until it is read, and nothing linked it to its order. Own orders
  were inferred from departures.
- **Fix:** an order records its part's serial number, and whether a reader has seen its ID. Submission finds the part
  (api/orders/started_order.cc), and the runs watch that. If there is none, the status is `left`. Own orders come from each
  alternative's changes.
- **Tests:** `test_started_order_*` and `test_own_order_*` in tests/end_to_end/what_if/test_what_if_resolution.py, and `StartedOrderTest`.
- **Cost:** an order table's entry has 48 bytes instead of 40, in model version 4. Such a watch takes two more queries.
  Speed is not measured.
- **Limits:** an order that an earlier model version started has no serial number, and keeps the probability 0.
  Reads of a body by its order's ID find it only from its first reader on.
- **Fixed since.** A read finds the body before its first reader; see [started_order_body_not_found](started_order_body_not_found.md).
- **Expected failure.** `StartedOrderTest.OrderOfModelVersion3HasAProvisionalId`. An upgrade of a node from 37eeff9 gave `in_plant` with the probability 0.
- **Considered, not built.** The migration cannot count serial numbers back, because the source has no record of the parts without an order
  between two orders. A search of the history at the order's `start_time` could find the part, but needs a further distributed query.
