# The event feed

**Problem.** Other systems could follow the twin only by polling each object's history. One second of the stations' changes took 122 s, and a body
that passed a buffer or a sink in zero time was in no state at all.

## Where events come from

| Option | Assessment |
|---|---|
| The handler emits events, and the log stores them | Exact, but every replica stores about 4,500 more entries a second, the protocol carries them, and stored history has none. Not built. |
| Replay the LP from its checkpoint | Zero-delay events cross LPs and are not stored, and the handlers of earlier model versions are gone. Not built. |
| **Differences of the stored states** | No storage, no protocol change, and it works on the history of every release. |

Each state has the IDs of its parts and a count of hand-offs for each output. So for one instant, the plant's states give the parts that left each object,
those that arrived, and a flow on the links. `PathResolver` decomposes that flow into shortest paths: first for IDs that are seen at both ends, then to the objects
at which the flow ends, and from those at which it begins. What remains is an ID that tracking has replaced. The decomposition is ambiguous only if two parts
take parallel zero-time routes in one instant. Positions and counts are exact in any case, which 200 random plants with whole-second times check after each instant.

An edit needs no rule of its own: all facts of the earlier version end and all facts of the later one begin at the same time, and equal ones cancel.

## Following

A whole-plant query has one item for each LP, and follows the commit point about 30 times a second.

| Option | Queries/s with consumers on 80 nodes |
|---|---|
| Each consumer queries | 3,000 for 100 consumers |
| Each node queries | 2,400 |
| **One node queries, and a tree with 8 children relays the events** | 30 |

These are counts, not measurements. A node whose parent fails queries by itself for a second. The replicas keep each LP's observer between two windows,
so a window costs only its own changes, and not a copy of the checkpoint.
