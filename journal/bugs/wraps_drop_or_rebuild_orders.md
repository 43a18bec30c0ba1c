# Wrapping job numbers dropped or rebuilt orders silently

- **Found by** model-run tests of the known limits.

| Trigger | Result, with status 200 |
|---|---|
| Two sources share the sequence, or the MES skips 9,999 | 0 of the next 1,000 orders were built |
| One order has 10,050 after a wrap | The same |
| The first page of a plan 0 to 9,999 is resent | 1,000 of 1,000 were built again |

- **Cause.** A wrap was inferred from the highest value alone, one order at a time, and a nearby higher value ended it.
- **Two inputs that are equal.** `J0000,0` to `J0999,999` after a built plan is (a) its first page again, or (b) the next cycle. With other variants it is
  (a) a correction of started orders, or (b) the next cycle.
- **Fix.** An order may state its `sequence_cycle`, after which its source infers none. A source that has wrapped keeps its modulus. Before it logs a request with
  job numbers, the node applies it to a copy of the committed source, with the model's own code, and compares the attributes of the orders that it names with those
  of the ended ones. If they contradict what the source would do, or cannot tell near a usual limit, the answer is 409. Fingerprints keep 48 bits of their hash, and
  the attributes in the rest.
- **Found by the fix's test.** The directory remembers departures for 7 days, up to 256 for each object, and took the last cycle's body for that of the new order.
  So a plant of over about 40 objects built no order of its next cycle, even at a usual limit. All earlier tests had two or three objects. A departure
  no longer completes an order whose ID the previous cycle had.
- **Found by the review.** One rush order at 9,999 made a wrap permanent, so that now takes over 100 values. One stated correction turned the 409 off, since the check used the stated
  modulus as its range. A correction of a body in the plant got 409, since distances counted from the highest planned order. The last cycle's departure hid the new body from a
  source's reader and from `watch`, so a new order now erases it. A repetition of an earlier cycle overwrote the due time.
- **Tests.** `RepetitionCheckTest`, `ReusedJobNumberTest`, `AnyModulusTest` and `test_ambiguous_job_numbers_need_their_cycle`.
- **Rejected.** Deciding in the model: it sees one order at a time, and half of all new orders have the former variant. A declared modulus: it does not tell (a) from (b).
  A flag "new": a retry would build the orders again. Dropping orders whose attributes are all equal: a leveled schedule repeats its pattern in each cycle.
- **Cost.** A request with job numbers and no `sequence_cycle` makes one committed query, which copies the source's state; not measured.
- **Left.** Pages without attributes, [fixed since](resent_page_without_attributes.md).
  Fingerprints from before version 6 have no attributes.
