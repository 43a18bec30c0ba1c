# Due dates

A planner asks which orders will be late. Only the chosen options were built.

| Problem | Option | Assessment |
|---|---|---|
| Logging | Append the time to the order's reading | Its 30 bytes are full with an ID of 20 |
| | A second reading, "ID SECONDS" in hexadecimal | Chosen. Decimal needs 31 bytes. |
| Storage | A field of `Order` | 17% more state for every source with orders, and a migration |
| | An array beside the hash table, from the first due time on | Chosen |
| Departures | A `watch` for each order | One reading for each order and exit, linear searches, and no shared baselines |
| | Exits always log real IDs | Every plant with readers pays, and differential runs lose relabeling |
| | At the fork, a source with due times asks its exits to log | Chosen. It is an event, so every engine treats it alike. |

A started order is open if the directory, which a forecast leaves unchanged, has its body. Ahead of the first reader, the body is the part that started the order. If that
part never leaves, the next serial number that does stands for it, as for a watched body. That was too early if the part is only overtaken; see [the bug](bugs/due_orders_follow_wrong_bodies.md).

Each run stores 32 bytes for each order. 100,000 planned orders in 3,200 runs would be 10 GB, so a result keeps those that are due first.

The known answer is 0.542 for the tenth body of an exponential 60 s station within 600 s. The first version of the test measured 0.422 in 1,000 replications, which is the 0.417 of the eleventh:
in a new plant, the first body precedes the orders of its instant.

| 400 orders of one source, 8 h, sequential; CPU seconds of two runs on a busy machine | Without `due` | With it |
|---|---|---|
| Car plant, 30 replications | 1.66, 1.71 | 2.18, 2.11 |
| Reference plant, one run | 13.4, 13.5 | 16.9, 16.5 |

That is more than the log can explain. The likely cause is that the source's requests have no delay, so the tiled engine keeps it in one group with its exits for the whole run. It was not profiled.
