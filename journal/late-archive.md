# The late archive, and restating an interval

**Problem.** A gateway that was offline for longer than `max_hold` forwarded its buffer, and nearly all of it was refused and gone.
The shift's KPIs then showed a station as running that had been down. Committed history must not change.

## Where the copies are

Only the last option was built. The others were rejected on the reasons given, without measurements.

| Option | Verdict |
|---|---|
| In the LP's log and segments, by the time of arrival | Replication, repair and backup come for free. But a flood then shares the commit path's appends, and a duplicate check or an export must search all later segments. |
| Beside the segments, on the LP's replicas | It scales with the cluster. But each move of an LP must move these too, with the same proof before a copy is released, and 0.1% of an LP's readings make tiny files. |
| On the voters | Chosen. They never change, at most two are in a zone, and nothing depends on placement. |

The cost is that each voter stores everything, so the archive does not scale with the cluster.

## A set that only grows

A reading is its sensor, time, sequence and value. So a write needs no lookup and no order: it is one compressed block, stored as it is by
any three voters. Keeping the first value of an identity, as history does, would need agreement on which was first.
Line protocol also gives different values of one timestamp the same sequence.

Voters merge blocks into *pages* on a background thread, since each lasting key of the database becomes a file. For repair and backup
to compare digests, the pages must depend only on the set, not on the order of arrival.

| Pages | Verdict |
|---|---|
| Fixed intervals | A flood makes one page unbounded, and each insertion rewrites it. |
| Split at the median when full | The boundaries depend on the order, so a comparison must decode every page. |
| End after a reading whose hash is a multiple of N | Independent of the order, but the sizes are geometric, without a bound. |
| Halve an aligned range of (time, sensor, hash) until it fits | Chosen. It also bounds the pages of a sensor with a stuck clock. |

One call then serves the export, repair and backup: the first page after a position that is not among the caller's digests.

A read needs three voters that have been repaired since their start, or all that are not declared lost. Any three would not do: two
of them may have empty disks, and the third may have missed the write. A write confirms its epoch after its third copy. Otherwise a voter could
acknowledge, lose its disk, and be repaired before the other two copies exist.

## Keeping it out of the lag

A source's next watermark may wait for the response, and a few percent of the reference load's requests have a late reading.

- A failed write gives `"archived": false` after 0.5 s, not 503. With 503, a client would repeat the request and its old watermark, so a full archive would stop commit.
  Writers set those readings aside and continue. Telegraf cannot, and repeats its request.
- Setting them aside was not enough. With three voters short of disk space, one late reading kept the bridge from acknowledging, and blocked the Python writer
  after `max_pending_count` further readings; `feed` repeated its backlog ahead of all current readings. Each lost its hold until space was freed. Now a repeat
  gets only the spare room of a round, and the bridge publishes the refusal and acknowledges.
- Merges write at most 500,000 readings a second. When they fall behind, large blocks are refused first.

`bench/late_archive.py` sends 1,350,000 late readings in each of two phases, to five local nodes under the reference load. Cells are the lag's p50 and p99 in ms.

| Run | None | One gateway | None | Six gateways | None |
|---|---|---|---|---|---|
| On a busy server | 158, 210 | 161, 301 | 153, 182 | 152, 181 | 152, 175 |

The phases took 24 and 16 s, with senders in Python, and the export of all 2.7 million 3.3 s.

## Small writes

The large plant has about 700 requests a second with one or two late readings. Each was a call to all five voters and a confirmation of the epoch, which
[saturated the coordinator](tail-tolerance-machines.md#160-machines-again). A node now hands a small block to one voter, the *delegate*, which writes what it has
collected every 20 ms. The coordinator gets 50 blocks a second at any size. After an error, or 150 ms, the node also asks the next voter, so the delegate adds no point of failure.
At first it then wrote the block itself, which brings the old load back just when the voters are slow.

Batching on each node gains nothing at 1,000 nodes, where each has under one such request a second. Ten delegates, or the trees' relays, would make 400 to 500 writes a second.

## Restating

`restate` shares `Replay` with `verify`, and `KpiAccumulator` with the KPI route. Adding the late readings to history is not enough to equal a
simulation of all readings: a resend would repeat an old fault after its end, and the mark of a lost hold would release a gate whose readings are there.
Dropping every mark would be wrong too, since silence without a forwarded buffer would count as a stop. So a first pass finds the marks that a late reading follows.

That alone failed `bench/gateway_outage.py`: a stopped station sends no completion, so it kept its mark and produced jobs. A mark does not name its source,
and a restore marks all sources at one time, so the time alone cannot group them. The marks of one LP and time now end together. With that, under the reference
load and with an outage of 10 minutes, history had 18,765,263 readings and the archive 288,526, each once, and the digests and KPIs of `restate` and `simulate` were equal.

## Unarchived readings of the bridge

The bridge acknowledges the message of a late reading that is not archived, since an unacknowledged one stops its markers and its hold. At first it kept
that reading only in memory, and a restart lost it. Now the acknowledgement waits until the reading is synced in the state file.

## Limits

- Marks and late readings [now name their sources](outage-sources.md), which replaced the grouping by LP and time.
- Each page is one file and one key in the database's manifest. By calculation, the reference load adds about 200 a day.
- The fault simulator does not run the archive. Scripted and end-to-end tests do.
