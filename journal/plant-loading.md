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
| Write the parsed arrays to an unnamed file, and map it over them | Built. The addresses stay, so no reader changes, and the kernel keeps the pages in use. A node without LPs went from 0.97 to 0.29 GB, and to 0.22 GB with each name stored once. |
| Allocate the arrays in that file from the start | Not built. It would lower the peak, but the kernel's writeback would compete with the log's syncs. |

A thread writes and syncs 2 MiB at a time, so a start does not wait for it. Smaller plants stay in huge pages, which
what-ifs need. The peak during the parse remains.

On 80 machines, 20 sampled nodes had 1.01 to 1.10 GB before. With the file, 5 had 0.24 to 0.38 GB, but 15 had 0.80 to 0.90 GB,
probably because a calibration run had read every object. Those pages are reclaimable, and the node now unmaps
them every 30 s. We checked that only on a local node, after `GET /v1/layout`.

On-Demand skips a value without checking it, and took `"unit": ...` between two entries for a wrong entry, not for a
syntax error. We found that by comparing old and new messages for 1,000 mutated files. A file with errors is now
checked whole, and the messages differ only where the old parser had called a syntax error too deep.
