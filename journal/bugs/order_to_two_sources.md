# One order became two bodies

Also read_order_stays_planned and orders_before_first_reader_lose_attributes.

- **Found by** the model-run tests of known bugs, leads and the plant.
- **Symptom:** two sources built the same ID. A forecast rebuilt a body that had been read. Orders from before the first reader gave no attributes.
- **Cause:** IDs were checked within one request only. Without readers, no source registered at the home objects of its orders.
  An order started only if its ID was still on the part when that left the source.
- **Fix:** sources always register, and the migration from model version 3 makes up for it. The home object passes a new order to its
  other sources, which give up a planned order or reject the new one. An order starts when a reader names its part.
- **Tests:** `OrdersTest.OneIdIsOneBodyWithOrdersForAnySource`, four cases beside it, and
  `RevisionTest.TheFirstReaderGivesBodiesTheAttributesOfEarlierOrders`.
- **Cost:** a message for each new or changed order, one more for each other source of its home object, and a delay of 1 ns; not measured.
- **Open:** without readers, nothing knows an ID that a removed reader supplied, or one older than a source's last 5,000.
- **Fixed since.** A plant without readers records its IDs, and a source remembers 105,000 orders; see [order_duplicates_id_of_removed_reader](order_duplicates_id_of_removed_reader.md) and [resent_plan_rebuilds_old_orders](resent_plan_rebuilds_old_orders.md).
