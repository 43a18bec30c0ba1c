# Storage and group commit

## Problem

A node stores two kinds of data. Log records are synced hundreds of times a second,
are read only after a restart, and are obsolete within a minute. History segments
are written once and kept for months. Both share one disk and one core with the
simulation, and an acknowledgement waits for three such syncs.

RocksDB was the starting choice: it has atomic batches, checksums and recovery from
a torn write. A log and segment files of our own would save its copies, but would
need all of that written and tested again. That was not built.

All figures are from a shared 32-core AMD EPYC virtual machine with ext4.

## Group commit

The protocol thread never waits for the disk. A writer thread takes everything that
was queued during the previous sync and writes it as one batch. There is no timer:
an idle disk syncs at once, and a busy one forms larger groups by itself.

| 1 kB batches for each sync | Batches/s, three runs | CPU for each batch |
|---|---|---|
| 1 | 3,100-4,400 | 85-143 µs |
| 8 | 20,300-24,600 | 20-28 µs |
| 80 | 96,700-126,100 | 5-7 µs |

RocksDB's own group commit would not have done this. It groups concurrent threads,
and a node has one writer.

## Write amplification

A synthetic trace of 30 minutes, sized like one node of five: 2,700 MB of log,
truncated every 30 s, and 648 MB of incompressible 45 kB segments. One run each.

| Layout | Bytes written for each byte | CPU |
|---|---|---|
| One column family | 6.78 | 29.1 s |
| Two families, segment key (LP, index) | 3.99 | 19.6 s |
| Two families, segment key (index, LP) | 2.86 | 17.7 s |
| That, and the log compacts at 16 files instead of 4 | 2.29 | 15.0 s |

The floor is 2: once to RocksDB's own log and once to a table. With one family each
flushed table spans the log keys and the segment keys, so compactions of the
short-lived log rewrite the history. With the index first, new segments sort after
all old ones, and compaction moves their files without rewriting them. With the
later trigger, most log records are deleted before their first compaction. The last
row is the product's.

## Other settings

| Setting | Why |
|---|---|
| No write stalls below 200 files | A stalled write delays a commit round and can get the node evicted. A compaction backlog only slows rare reads. |
| 8 MiB memtables, 16 MiB block cache | RocksDB's 64 MiB memtables, two for each family, would take half of the default memory budget. |
| No compression | Segments are compressed already, and log records are gone within a minute. |
| No `fallocate` | A preallocated log hides how full the disk is, and multiplies with many nodes on one machine. |
| Point-in-time recovery after a bad checksum in the log | A power cut can tear the last record on all machines at once. What precedes it is an old disk, which the protocol tolerates. |
