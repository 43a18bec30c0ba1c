# Production orders

## Problem

The twin drew each body's variant and color, so they were right for 38% and 18% of the bodies, and no forecast
could say what today's sequence would cost in changeovers. Orders must be as durable as readings, survive
repetition, and cost nothing in a plant without them.

## The carrier

| Option | Verdict |
|---|---|
| A replicated table beside the history | A second path for durability, backup, replay and `verify`. Not built. |
| A new kind of log record | Every codec and the export would change. Not built. |
| Readings of an implicit sensor | Chosen. P2, replay, and the invalidation of shared baselines needed no code. |

A value has 30 bytes, and an ID takes 20. Two attribute indexes fit beside it. The order's sequence number is the
reading's `sequence`, which also makes the readings of one request distinct. That limits it to 32 bits. Packing 44 bits
into the text would have made exports unreadable.

## The state

An MES sends its whole plan again and again, started orders included. So a source keeps 5,000 ended orders, and an
update is an upsert by ID. That also makes a retry at a later time harmless, which a change is not.

Orders lie unsorted in blocks of 128. With one record for each, every failed search for another record would walk
all of them, about ten times in each event of a gated source. A sorted list would copy its tail into the undo log
for each start. The price is a linear scan for each order and each start: `simulate --orders` takes 3 ms for 1,000
orders at once, and 0.27 s for the limit of 10,000.

## IDs

Tracking assumes that only a reading gives a part a real ID. A source that named its parts after orders could
create an ID in the instant in which a reader adopts it, and one body would exist twice. So in a live plant with
readers, a source passes on only the attributes. Forecasts and plants without readers use the IDs. There, the live directory records only
the entry and the departure of such a body.

An order may arrive after its body, or the body may first be read far from the source. The source therefore asks the
ID's home object, which forwards the attributes to the holder. The home remembers which sources have asked, and tells
them when a real ID first appears. Storing the attributes at the home would have saved two messages, but needs
its own cleanup for cancelled and skipped orders.

A twin that starts on a running plant gets orders that have long shipped. Continuing after the last read sequence
number would drop hundreds of orders behind one rush order. Instead an order is skipped after five later ones.

The first end-to-end test found that a what-if's orders missed the first five bodies. The fork reading precedes them in
the same instant, releases the source's gate, and fills the conveyor. The source now waits 1 ns.

## Variants and pitch

- A variant's cycle time is stored as a factor of `cycle_time`, so the distribution keeps its shape and a change
  such as `*1.2` scales all variants.
- An assembly takes a component only from the feeders listed for the body's variant. Comparing the variant of the
  first part in a single feeder would deadlock after the first scrapped body, and was not built.
- `pitch` is opt-in. A default of travel time over capacity would change the results of every existing plant.

Objects with these fields get the profile `kUndisturbed` ([plant-handler-speed](plant-handler-speed.md)), so the
plain handlers contain none of this code. Two hours of a generated plant with 3,000 objects took 481 million
instructions before, and 479 million after.
