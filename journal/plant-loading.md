# Loading the large plant

## Problem

Every node parses the whole plant. For 750,000 objects the file has 251 MB, and `twinwarp validate` peaked at
2.07 GB. Over half of that was transient: a padded copy of the text, simdjson's index, and its document.

## Options

| Option | Result |
|---|---|
| Find the entries of `objects` and `sensors` with simdjson's On-Demand API, and parse one at a time | Built: a peak of 1.17 GB, and 7.6 s for 8.9 s, in one run each on a busy server. Each object is parsed twice, which costs less than the page faults did. |
| Keep only a node's own LPs | Not built. Handlers read the definitions of neighbors in other LPs, any node routes any sensor and may run a whole what-if, and a failover gives it new LPs within 0.5 s. |
| Map a compiled definition, ordered by LP | Not built: a definition has vectors, which every handler reads, so it would need a second layout. |
| Shared parameter records and compact vectors | Not built. We estimated half the size, still for the whole plant on every node. |
| Store each name once | Built: a node without LPs has 0.93 GB for 0.97 GB, in one run each. |
| Write the parsed arrays to an unnamed file, and map it over them | Built in a4931f0, and removed in b05b0e0. |

The mapping kept all addresses, so no reader changed, and a node without LPs needed 0.22 GB. But a page that the kernel
evicts returns from the disk without a checksum. A damaged block could so change a parameter, and a primary would commit
a wrong history. We found that by reading, and did not reproduce it. A mapped compiled definition has the same flaw,
so compact records are the next step.

On-Demand skips a value without checking it, and took `"unit": ...` between two entries for a wrong entry, not for a
syntax error. We found that by comparing old and new messages for 1,000 mutated files. A file with errors is now
checked whole, and the messages differ only where the old parser had called a syntax error too deep.

An `ObjectDefinition` has 768 bytes, which are 576 MB of the 0.93 GB. Moving its rarely used vectors and its `Section` behind one pointer would save about 300 bytes, and leave 0.7 GB.
The target of 0.4 GB also needs shared `Parameters` and smaller sensors. That adds a dependent load to each hand-off, which reads two cache lines today. Neither was built.
