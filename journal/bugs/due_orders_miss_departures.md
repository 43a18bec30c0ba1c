# Orders that shipped on time counted as late

- **Found by** an independent model-run test that compared `result.orders` with `watch`.
- **Symptom.** An order whose body an inventory had found on a parallel line had `on_time_probability` 0. So had the orders that shipped before a
  what-if's change gave the first due time, as after a start at a shared baseline.
- **Cause.** A source asked only the exits that it reaches to log their departures, and only once it had a due time.
- **Fix.** A source with due times asks all exits at the fork. If a change has a due time, every exit gets a reading at the fork instead, and the change asks nobody.
- **Wrong guess.** [The earlier fix](due_orders_follow_wrong_bodies.md) expected that asking all exits would be too slow, since it keeps their tiles in one group.
  A run of 4 h of the reference plant, with 400 due orders of one source, took 5.3 and 6.0 CPU seconds, and 5.9 and 5.9 before (a busy machine).
- **Tests.** `test_order_on_a_parallel_line_ships_on_time` and `test_order_that_ships_before_it_gets_its_due_time_is_on_time`.
- **Cost.** One event for each exit, and one for each source with due times. The first version had one for each pair, so the first exit now relays the request.
