# Compacting segments into blocks

## Problem

Each segment of 30 s has a checkpoint, and learns the templates of its packed changes again. That was half of the
20.2 bytes for each reading of the reference load, and three quarters for PLC-like values. Compaction replaces confirmed data,
so it must not lose a copy, whatever happens at any step.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A longer `segment_duration` | The tails, the log and each recovery grow with it. |
| Rewrite a run as a span, with links | Replicas compact at different times. A repair could combine one node's links with another's plain last segment, and the links would then lack their history. |
| A local form that is expanded to segments for peers | Each repaired block would cost its sender a decode and a dozen encodes on the protocol thread. |
| Omit only the checkpoints that follow from the previous segment | By the prototype's figures, 13 and 5 bytes, and a read would decode a chain of segments. |
| Rewrite a whole file and rename it | It waits an hour, and a hot LP's file has hundreds of megabytes to copy. |
| A block that is the value of each of its segments | Chosen |

The stored value of an index so always contains that segment's history, and depends on no other value. Replicas need not agree on
blocks, a peer receives a block as it is, and the lists of segments, retention and the counts of copies keep their meaning. In a file, the
table's slots share one record. The payload is a span, which queries, backups and `restore` already read.

## Safety

| Hazard | Rule |
|---|---|
| A bug of the codec would damage all three copies | A block is decoded and compared with its segments first. Each omitted checkpoint must follow from the segment before it. |
| A crash or a full disk | The record is synced, then the table, and only then are the old records freed. A torn table is rebuilt from the records. |
| The scrubber reads a record while it is freed | It repeats a failed read if the table has changed. |
| The cache of decoded segments has the last segment of a new block | A block is cached under the index that was read, and not like a link's target. We found this by reading. |
| A lost backup file is fetched again with a shorter block, on which later empty entries depended | The repair also reads the later files of those 128 indexes. |

The simulator gives each node and incarnation another block size, from 1 to 16 KiB, and checks each block against the segments that were sealed.
460 seeds with 92,441 compacted copies passed. An earlier 500 seeds had run a stale program, which only the missing counter showed.

## What failed

- The end of a run was estimated from its first segment, which in a filling plant is half as large as later ones. The first blocks came
  many minutes late. The estimate is now at most twice the length so far.
- Retention freed only the space before a file's first record. A block can lie behind later segments, so it now frees all gaps.
- Longer frames made PLC-like readings larger. One time with nanoseconds sets the unit of all times in its frame, and a longer frame
  is sure to have one. Such readings now go to the frame's other readings if they are under a sixteenth.

| Readings in a frame | Reference load, bytes for a reading alone | PLC-like values | The same with that rule |
|---|---|---|---|
| 2,048 | 10.52 | 2.95 | 1.68 |
| 4,096, chosen for [reads](#the-cost) | 10.30 | 3.07 | 1.51 |
| 8,192 | 10.19 | 3.36 | 1.46 |
| A whole block | 10.07 | 3.83 | 1.89 |

Higher zstd levels for the checkpoint and the packed streams, on 90 blocks of the reference load. The time to decompress the checkpoint stays about the same.

| Level | Bytes saved for each reading | CPU time for a block |
|---|---|---|
| 9, chosen | 0.12 | 3.3 ms |
| 15 | 0.17 | 17 ms |
| 19 | 0.18 | 52 ms |

PLC-like values took 2.67 bytes in the minutes 5 to 18, and take 2.9 later. Of those 2.67, the readings with their times are 1.25, readings outside the series 0.20,
the changes and events 1.04 and the checkpoint 0.18. So nearly half is the twin's state, which the peers do not store. Only longer blocks would shrink it, and they
slow each read of an instant. The target of 2.5 stays missed.

## The cost

A read of one instant decodes half a block on average, and not half a segment. On the same history of the reference plant, a summary took
0.07 s before the compaction and 0.22 s after it, and KPIs in 48 steps 2.6 s and 5.4 s. The server's load average was about 30 and
60, and the nodes' CPU time rose by factors of 4.5 and 2.4. A block now stores the digest of each frame of readings, so that a summary
decodes only one. Its gain was not timed by itself. One object took 2 ms before and 4 ms after.

A program then timed the read and the restore of one LP at random times, outside a node. Microseconds, as the median of three alternating runs at a load
average of 185; each run takes the best of four for each read.

| History and code | States | States and the digest of readings |
|---|---|---|
| Format 4, before these changes | 454 | 509 |
| Blocks with frames of 8,192 readings, before | 733 | 1,225 |
| The same blocks, after | 586 | 848 |
| Blocks with frames of 4,096, after; from another cluster | 563 | 671 |
| Format 4, after | 404 | 444 |

- A restore copied each state nine times, and the allocator was the largest entry of the profile. The restorer now takes the checkpoint, and overwrites
  its states from the decoder's arena.
- A digest hashes the series as they are decoded, skips their later values, and sorts nothing. With the first change, that lowered 433 and 691 to 360 and 525.
- Parsing templates and varints without branches gained nothing that we could measure in that noise.

The rest is flat: zstd 30%, the entries 25%, and reading and checking the whole record 20%. A second checkpoint in the middle of a block would save 90 µs of entries, and
cost 65 µs of zstd and up to 0.4 bytes. Reading only the end of a record would bypass its checksum, which is what detects a misplaced write.

## Files

The first 30-minute run gained 45 files a minute, because each gate's source was a key, and a lasting key becomes a file. They are now in pages of 256, in the order
of their arrival: five files on each node after 30 minutes. Pages by sensor index or by LP would have been hundreds, and would have kept rising for as long.

A run with the default `failure_timeout`, at a load average of 200, had 75 epochs in 13 minutes. Its count of files followed the moving replicas, between 2,600 and 4,100, and showed nothing.
