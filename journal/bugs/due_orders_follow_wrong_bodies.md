# Late orders vanished, and shipped ones stayed late

- **Found by** an independent model-run test that compared `result.orders` with `watch`.
- **Symptom.** An order whose body was overtaken ahead of the first reader left the list, although it shipped 50 minutes late. On a line without a sighting,
  orders that had shipped on time counted as late. So did those of a removed source. An order that moved to another source lost its due time.
- **Cause.** Due orders had their own rule for a body without an ID: the next serial number that leaves stood for it, and one below the last sighting was dropped.
  A removed source keeps its table. The release of an order carried only its attributes.
- **Fix.** Due orders and `watch` share `ProvisionalRangeFinder`. A run also reports the generated IDs that remain at its end, as ranges, so a delayed part differs
  from one that had left. Removed sources are skipped. A release carries the due time, unless the request sets or removes one.
- **Tests.** `DueOrdersTest.FollowsABodyThatIsOvertakenAheadOfTheFirstReader`, `OmitsShippedOrdersOfALineWhoseReaderHasNotReported` and
  `MovedOrderKeepsItsDueTimeUnlessTheRequestHasOne`; `OutdatedValuesTest.RemovedSourceHasNoDueOrders`.
- **Rejected.** Asking all objects for their parts at the fork: those requests have no delay, so the tiled engine would keep the whole plant in one group.
- **Cost.** In a plant with readers, each run sorts the generated IDs at its end; not measured.
- **Fixed since.** [Only some exits logged departures](due_orders_miss_departures.md), and only from the first due time on.
