# An append-only log in place of RocksDB

## Problem

A node's log is appended to hundreds of times a second, read only after a restart, and dropped within
a minute. RocksDB copied each record to a memtable, a table and compacted tables, and did not compact
for range deletions: 5.4 GB of retained history once took 17 GB. A sync is twice on the commit path.
RocksDB also took a torn last record, and a flush that was killed before its MANIFEST entry, for damage.

## The cost of one sync

A throwaway benchmark wrote 300 records of 3 kB, one at a time, from an epoll loop. Each cell has three
one-core machines with ext4 on a loop device. CPU is the process's own, without the kernel's workers.

| Method | Median, µs | CPU, µs |
|---|---|---|
| Writer thread: append and `fdatasync` | 813, 947, 755 | 66, 70, 74 |
| The same over zeros, as we had made RocksDB do | 171, 315, 274 | 42, 68, 61 |
| Writer thread: one `pwrite` with `O_DIRECT` and `O_DSYNC` over written blocks | 140, 278, 259 | 21, 48, 42 |
| That, with a scheduler slice of 100 µs | 144, 254, 172 | 24, 34, 30 |
| No thread: `io_submit` and an eventfd | 128, 155, 197 | 13, 11, 19 |

The third is built. We expected the hand-offs to the writer thread to matter, but they cost only about
20 µs, and `io_submit` blocks on a frozen file system, where the protocol thread must keep answering.
With the loop busy, every method had a p99 of 3.3 to 5.9 ms, or 9 ms when appending: the kernel's own
workers wait for the next tick.

## Design

Everything but segments goes into one log, so a voter's write and the replicas' share a sync, and a batch
stays atomic. Memory has the keys and their positions.

| Question | Choice | Not built |
|---|---|---|
| Where do long-lived values go? | When its log file retires, a value moves once to a file of its own | Appending it again would copy 2 GiB of what-if results in every cycle. Keeping RocksDB for them needs two syncs in order, and all of its damage handling. |
| How does a write avoid metadata? | Files of 4 MiB are reused, and the checksum covers the file's number and the offset | Zeros for every file double the bytes written. They remain for a growing log. |
| How is a torn write told from damage? | Only one record is in flight, so damage is a gap in the sequence numbers. A manifest names the first record and the value files. | Rewriting a header with the end of the log costs a second write. |
| What does damage cost? | One record; the reader finds the next by its magic | |

Three cases came from reading the design, and each has a test:

- A drained control node never erases its last replica record, while its voter keeps writing. That record
  would keep every later file. It is appended again once the log is four times its live size.
- An unreadable end of the log is overwritten after a restart. If the blocks behind become readable
  again, their records would follow the new ones with fitting sequence numbers. Each start therefore has a
  higher generation.
- Format 2 would take a converted directory for an empty disk. Its mirror file now holds the new format
  version, so it stops with its own clear message.

RocksDB stays linked, with its salvage code, only to convert formats 1 and 2. Commit e422b01 had fixed the two
false reports inside it; that code went with the rest.

## Segments no longer hold up the log

One writer thread synced segments before the log records behind them: 1.5 ms for a small one, and a hot
sensor's has megabytes. Segments now have their own thread. The default is still the order of the calls, and
only appends and voter writes may overtake. A record that drops or replaces a tail waits, and a sealed tail is
logged again only once its segment is durable, so that normally nothing waits. The simulator reorders in the
same way.

Two mistakes followed from that delay. In a catch-up the next segment is always complete before the last is
durable, so no tail was ever logged again, and a node's log reached 900 MB in 40 s. The first fix forgot to
increment its counter and stopped all truncation, which no test noticed. Both cases now have one.

## Against RocksDB

The commits before and after the change (8a0ab04 and 58b897d) ran once each on three clusters of five one-core
machines, at 100,000 readings/s. The [method](ingest-cost.md#method) is noisy, but the log was ahead on each cluster.

| Store | User and system time, % of a core | Lag p99, ms | Acknowledgement p99, ms | Memory, MB |
|---|---|---|---|---|
| RocksDB | 23.7 and 8.5 | 736; 1,255; 363 | 90; 89; 52 | 257 to 290 |
| Log | 21.7 and 7.2 | 502; 318; 257 | 80; 50; 40 | 233 to 254 |

## Disk use

Five local nodes at 120,000 readings/s, with `retention` 90 s and `segment_duration` 3 s:

| After | Segments | All files |
|---|---|---|
| One period, before anything expires | 449 MB | 531 MB |
| Three periods | 484 MB | 566 MB |

Segments take 1.08 times the retained data. The log adds a constant, here 16 MB for each node: about one and a half
`segment_duration`s of appends, and its spare files. In a catch-up of 60 hours it stayed under 150 MB.

That made 1.26 times the retained data, against a target of 1.2. A new log file now has an eighth of the log's size, between
512 KiB and 4 MiB, and the log is truncated after every 128 KiB of appends.
