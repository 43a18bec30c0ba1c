# Storage and group commit

The log has since left RocksDB; see [append-only-log.md](append-only-log.md).

## Problem

A node stores two kinds of data. Log records are synced hundreds of times a second,
are read only after a restart, and are obsolete within a minute. History segments
are written once and kept for months. Both share one disk and one core with the
simulation, and an acknowledgement waits for three such syncs.

RocksDB was the starting choice: it has atomic batches, checksums and recovery from
a torn write. A log and segment files of our own would save its copies, but would
need all of that written and tested again. That was not built at first; the segments
have since moved to files, for the reasons in [disk-damage.md](disk-damage.md).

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
later trigger, most log records are deleted before their first compaction. The product
uses the last row.

## Zeros ahead of the log

Under the reference load a five-node cluster spent 65% of its CPU time in the
kernel, and the writer thread a third of a node's total. A sync of a growing file
must also write the file's size and block map. For a 3 kB write and `fdatasync` on
ext4 without a journal, three runs of 1,000 on a busy machine:

| File | Median | CPU | Times the thread sleeps |
|---|---|---|---|
| Appended | 469-674 µs | 161-178 µs | 4.4 |
| `fallocate` first | 381-653 µs | 136-149 µs | 3.5 |
| Zeros written 256 KiB ahead | 263-519 µs | 105-121 µs | 2.4 |
| That, with `O_DIRECT` | 227-405 µs | 92-108 µs | 2.4 |

`fallocate` helps little, because the first write to each block still changes the
block map. RocksDB's reuse of old logs was not tried: with old records after the end,
damage is harder to tell from the end of the log. Its format
reserves zeros for preallocation, so a small file system wrapper writes them.
`O_DIRECT` would need our own aligned buffer for another tenth, and was left out.

Five nodes, each pinned to a core, at 30,000 readings/s; alternating runs at a load
average near 40:

| | Writer thread, % of a core | Median acknowledgement |
|---|---|---|
| Appended | 8.9, 8.3, 9.5 | 5.3, 7.7, 4.3 ms |
| Zeros ahead | 7.3, 7.5, 7.2 | 3.2, 2.5, 2.6 ms |

The p99 was dominated by the other load (19-45 ms and 24-53 ms). The zeros cost up
to one more disk write for each byte of log; the write amplification table above was
measured without them.

## Bytes for each reading

The target is 24 bytes for each reading and copy, state history included. A backup
holds exactly one copy of the segments, so it shows their size without RocksDB's
pending garbage. Two full 30 s intervals of the reference load:

| zstd level | Bytes for each reading | Compression time for each reading |
|---|---|---|
| 1, as first written | 24.6 | 190 ns |
| 3 | 23.5 | 217 ns |
| 6 | 22.7 | 709 ns |
| 9 | 22.4 | 1,007 ns |

Level 3 is used, because sealing runs on the protocol thread. Compressed apart at
level 1, the parts are: readings 12.6 (value 7.5, time 3.6, sensor 0.7), state
changes 6.8, checkpoint 6.5 and events 0.5. The values and times are noise and will
not shrink. A longer `segment_duration` shrinks the checkpoint's share.

## Other settings

| Setting | Why |
|---|---|
| No write stalls below 200 files | A stalled write delays a commit round and can get the node evicted. A compaction backlog only slows rare reads. |
| 8 MiB memtables, 16 MiB block cache | RocksDB's 64 MiB memtables, two for each family, would take half of the default memory budget. |
| No compression | Segments are compressed already, and log records are gone within a minute. |
| No `fallocate` | A preallocated log hides how full the disk is, and multiplies with many nodes on one machine. |
| Point-in-time recovery after a bad checksum in the log | A power cut can tear the last record on all machines at once. What precedes it is an old disk, which the protocol tolerates. |
