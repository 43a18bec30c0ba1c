# Adding and removing objects in a running twin

## Problem

Plants are rebuilt while the twin runs, and earlier history must stay readable. The cluster
protocol has a fixed object count and partition, and its only input is a reading of at most 30
bytes.

| Option | Verdict |
|---|---|
| A new plant definition for each epoch | Every node would need every revision before it executes or answers, and LPs would change their members. It touches recovery, history and verification. Not built. |
| Stop, convert a backup, start a new cluster | Not a running twin. Not built. |
| Declare future objects in the plant file and switch them on | Covers only what was foreseen. Not built. |
| Spare objects and sensor slots, described by their own state | Chosen |

## Design

The parser appends 16 spares to every plant, and each object has four sensor slots. A change is a
reading; its result is records in object states; and `CurrentObject` derives an object's
definition from the plant file and those records. So a change is durable, ordered, rolled back,
replayed and forked by the code that exists, and a query for time T sees the structure at T. The
protocol did not change, and what-ifs can insert objects too. An unchanged object pays one bit
test for each event; a changed one copies its definition.

The price is names. Any node must resolve a name to an index without asking another, so an added
object is called `spare-1` and a sensor `weld:sensor1`. Chosen names would need a registry that
every ingest request consults, and a node that had not yet seen an entry would answer differently.

An insertion is one reading, with its capacity and time in the value. As separate readings, the
parameters of a refused insertion would have altered the object that already used the spare.

Rewiring a link that holds credits is the delicate part. The sender passes its credits to the spare
and forwards what the old receiver sent in the same instant. Two rules keep that sufficient: a link
with a delay cannot be rewired, and a second insertion at the same object waits 1 ns. A property
test inserts 16 objects into random plants at four instants, and compares both ends of every link.

Removal has two meanings. A removed parallel station must take no more parts, and a removed station
in series must not cut the line. The plant file decides which applies. A bypass takes 0.1 s, because
a bypass in zero time between a source and a sink would never let the instant end.
