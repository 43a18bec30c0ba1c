# Loading the large plant

## Problem

Every node parses the whole plant. For 750,000 objects the file has 251 MB, and `twinwarp validate` peaked at
2.07 GB. Over half of that was transient: a padded copy of the text, simdjson's index, and its document.

## Options

| Option | Result |
|---|---|
| Find the entries of `objects` and `sensors` with simdjson's On-Demand API, and parse one at a time | Built: a peak of 1.17 GB, and 7.6 s for 8.9 s, in one run each on a busy server. Each object is parsed twice, which costs less than the page faults did. |
| Keep only a node's own LPs | Not built. Handlers read the definitions of neighbors in other LPs, any node routes any sensor and may run a whole what-if, and a failover gives it new LPs within 0.5 s. |
| Map a compiled definition, ordered by LP | Not built. It would give a node only its share, but a definition has strings and vectors, which every handler reads. |

The definition itself remains: 576 bytes for each object and 136 for each sensor, with their names and vectors.

On-Demand skips a value without checking it, and took `"unit": ...` between two entries for a wrong entry, not for a
syntax error. We found that by comparing old and new messages for 1,000 mutated files. A file with errors is now
checked whole, and the messages differ only where the old parser had called a syntax error too deep.
