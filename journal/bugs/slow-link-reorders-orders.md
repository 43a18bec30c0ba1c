# A later order got an earlier time

Script: slow-link-reorders-orders (the model-run test of the client record).

- **Symptom.** An order through one node and then its cancellation through a node with a slow link both got 200, and the order stayed.
- **Cause.** The receiving node took the time from its own copy of the cluster's clock, which trails by the delay of its link.
- **Fix.** The coordinator's `InputSequencer` issues strictly increasing times, each confirmed by a quorum. The register holds an
  upper bound, 200 ms ahead, at which the next epoch starts. A bound beyond `max_ahead` is dropped: only a wrong clock writes
  one, and it would block all orders.
- **Tests.** `test_orders_through_a_slow_link_keep_their_order`, `StaleNodeTest.InputTimesIncreaseAcrossAClockStepAndAFailover`.
- **Cost.** Two quorum round trips for each request, one of which confirms the plant, and up to five register writes a second while
  orders arrive (not measured). Just after a new epoch, an order may take effect 200 ms later. `ControlState.input_time_limit` is 0 in stored data.
- **Rejected on paper.** Ordering at the primary: one change has readings for several primaries, which need one time. Delaying the
  reply by the clocks' error: nothing bounds it.
