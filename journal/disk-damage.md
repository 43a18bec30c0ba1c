# Damaged disks

The log has since left RocksDB; see [append-only-log.md](append-only-log.md).

## Problem

An independent check flipped one bit in one table of one node. Nothing read it, so
`cluster wait` passed. After the two other replicas were lost, the first read of that block
made the node rename its whole database, with the last copy of everything. One bit on each
of three nodes let a backup stop the cluster. The rule is now: a copy counts only while it
is verified, a bad block costs that block, and nothing readable is discarded.

## What RocksDB 7.8.3 does

From its source, and confirmed by tests where one is named.

| Damage | Behavior |
|---|---|
| A table block, in a compaction | A background error, after which all writes fail. Every reopening meets the block again, even if its keys were deleted long ago. A listener may clear the error (`error_handler.cc`; `ACompactionOfADamagedTable...`). |
| A closed write-ahead log | Point-in-time recovery refuses to open if another column family was flushed later: "SST file is ahead of WALs" (`db_impl_open.cc`). |
| A zeroed block of a log | Skipped without an error, unless it splits a record (`log_reader.cc`). So holes were possible before. |
| A truncated MANIFEST | Taken for an interrupted write. The database opens in an earlier state and deletes the newer tables (`AManifestThatIsTruncated...`). |
| `RepairDB` | Moves a table that it cannot scan out of the database whole (`repair.cc`). |

## Where the segments live

| Option | Verdict |
|---|---|
| In RocksDB, with a salvage | One bad block stops compaction, and the only cure in the public API is to rewrite the database: 1.2 TB on a five-node cluster. Range deletions also freed little space (5.4 GB retained took 17 GB). Not built. |
| Everything in files of our own | No compaction and no restart after damage, but group commit, atomic batches and garbage collection would be ours, and RocksDB would stay for old data. Not built. |
| One file for each interval, with all LPs | One sync for any burst of seals, but it needs an index of 26 million segments on each of five nodes, and a moved LP leaves holes in every file. Not built. |
| One file for 128 segments of one LP | Chosen. A read is two `pread`s, a moved LP is one rename, and repair appends a record. |

The cost is a sync for each file. A group commit with a 3 kB log record took 0.5 ms alone,
1.5 ms with one segment, and 134 ms with one segment for each of 300 LPs. The last happens
after every stall of 30 s, and on a slower disk would get the node relieved. We saw it only
in the benchmark. The maintainer now seals at most eight LPs between two syncs. A long
catch-up still pays one sync for each LP and visit; that was not measured.

Segments stay in the writer's queue, before the RocksDB batch of their group. A thread of
their own would save the log that millisecond, but recovery relies on the order of writes.

Retention punches out expired records, because a file spans 64 minutes. After three
retention periods the allocated blocks are within 1.1 times the retained bytes
(`FreesTheDiskSpaceOfErasedSegments`). Repair still copies two segments at a time.

## Salvage

What remains in RocksDB is small, so any damage is cured by copying all readable entries to
a new database: 0.4 s for 45 MB, 6 s for 1 GB. It uses no MANIFEST. The same readers convert
the old layout one table at a time, at 220 to 290 MB/s.

- Logs were first replayed by a scratch database with `kSkipAnyCorruptedRecords`. One
  flipped bit in the last fragment of a record made it fail with "Write batch content
  corrupted" at every start. `log_reader.cc` now parses the fragments, and cannot fail.
- `SstFileReader` hides sequence numbers, and file numbers do not order the versions of a
  key. A binary search over snapshots finds the number.
- Skipping a bad block took three attempts. Seeking again with the same iterator repeated
  the error for intact blocks (1,000 of 1,000 values lost). Searching for any readable key
  jumped over the intact blocks between two bad ones (265). Searching for the end of the
  same error missed a key with a trailing zero (25). The three blocks hold 24.

A salvage may lose or revert any key, so each owner checks its own:

| Owner | Check | Result |
|---|---|---|
| Replica log | Consecutive sequence numbers | Each tail stops before the gap, unless it was logged whole later |
| Voter | A checksum of `vs` in `v` | An old record, or none |
| Scenarios | State and sizes of the four keys | The record is copied again |
| Genesis | A second copy in a file, which wins | Reverts only if both are damaged. A tail of a later version is then kept, but unused until recovery brings the switches |

If three running nodes find damage at once and simply restart, all replicas of an LP may
have a gap. So a running node first writes its tails and its record again from memory.
Three stopped nodes with damage in the same LP's unsealed history are beyond the fault
model. Their replicas first passed for old disks, and 5 of 10 acknowledged readings were
lost silently. A replica with a gap now keeps a mark until its next installation, and
recovery stops unless one valid replica has none. The loss of a log's end leaves no gap.
Parity across log records would cover that; it was not built.

The first version converted the old layout on opening. That broke the promise that an
incompatible rolling upgrade stops at its first node and changes nothing, so the directory
now stays read-only until the first write.

## What "verified" means

| After a restart, count a copy | Verdict |
|---|---|
| At once | The original fault |
| After reading all of it | 2.6 hours for each node of a rolling restart at 1.2 TB |
| After reading the newest 1 GiB, and the table and size of every other file | Chosen: 8 s and 0.3 ms for each file. It finds lost, short and old files, and all damage in a small cluster. |

A pass takes at most two days, so a verification is at most four days old, with an alert at
five and no credit after seven. Age is measured in committed time, which no wrong clock moves.

## Cost of scrubbing

A throwaway benchmark synced a 3 kB record every 5 ms beside the real scrubber, over 2.2 GB,
in three alternating runs at a load average of 15.

| Scrub rate | Sync p50 | Sync p99 |
|---|---|---|
| 0 | 0.94, 0.93, 1.14 ms | 2.5, 5.5, 3.5 ms |
| 7.4 MB/s, as for 30 days on five nodes | 0.93, 0.92, 1.38 ms | 3.0, 4.4, 4.4 ms |
| 128 MiB/s | 0.84, 1.14, 1.84 ms | 2.2, 5.3, 15.1 ms |

Direct reads and XXH3 take 2.1 s of CPU for each GB. That is a quarter of a core at the
highest rate, so the thread has a lower priority. docs/performance.md has the commit lag,
measured with 1.3 GB of filler segments on each node. Figures for terabytes are extrapolated.

## Do the tests see it

| Removed | Caught by |
|---|---|
| The sync of segment files, or of their directory | `DeviceFaultTest` |
| A former replica's wait for that sync, on either side | `ReplicaDurabilityTest` |
| The check for gaps in the log | `ReplicaDurabilityTest`; the simulator in 600 seeds |
| The scrubber's findings | The simulator in 600 seeds |
| The check of the MANIFEST | Not by the random damage, so it got a directed test |
| Clearing the compaction error | At first by nothing: opening read the damaged block, and the test passed through a race |
