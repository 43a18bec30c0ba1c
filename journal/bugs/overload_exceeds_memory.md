# Successive overloads exceeded memory_budget

- **Found by** `bench/overload.py`. Repeated with five local nodes on four cores, 6,000 objects, a budget of 256 MiB (53 MiB idle),
  and three overloads of 3,000,000 readings/s: the sampled peaks were 443, 660 and 761 MiB. Every figure here is one run.
- **Cause:** up to 602 MiB were free pages, which went back at 256 KiB a tick. Allocator caches, requests in progress and the forecast are in no
  account. A scan's arena kept every decoded part of a segment, and a segment that was loaded from a peer stayed decoded.
- **Fix:** above three quarters of the budget, free pages go back at once. If that is not enough, unused models go, and unpacked
  readings count twice. A scan keeps one part, a loaded segment is spilled, and a query keeps its models only while it runs.
- **Result:** 264, 310 and 548 MiB, so **this is only partly fixed**. A first overload with two paused nodes peaked at 264 MiB.
- **Next cause:** in heap samples at two later peaks, most was whole encoded segments of about 40 MiB: in the strings of
  `SegmentEncoder`, in the segment writer's copy, and on both sides of a repair.
- **Tried alone:** a faster return of pages gave 335, 337 and 395 MiB.
- **Test:** only the benchmarks. `bench/memory_growth.py` (30 minutes, budget 128 MiB) levels off after 16 minutes, at 175 to 200 MiB before and
  150 to 165 MiB with the first two measures.
- **Cost:** readings are packed, and sources slowed, earlier; not measured.

## Segments in pieces

- **Fix:** the sealer spills each MiB of frames, the segment writer copies those pieces, and the scrubber hashes a segment while it reads. The format is unchanged.
- **Result:** peaks of 285, 296 and 333 MiB before, and 259, 294 and 381 MiB after, on a busy host: no clear gain. The rest was fragmentation
  (up to 122 MiB of free heap) and the engine's queue (91 MiB of readings that arrived behind its horizon).
- **Tests:** `SegmentTest.SealingALargeSegmentKeepsOnlyItsLastPieceInMemory` and `DiskStorageTest.SegmentWithASpilledPrefixIsWrittenAndVerifiedInPieces`.
- **Cost:** a segment of over 1 MiB is also written to a temporary file, which is not synced; not measured.

## The engine's queue

- **Cause:** in a stall, the engine runs 5 s past the closed time, and then takes each reading of that span at once. The admission window follows
  the watermarks' advance, which a backlog makes fast, so it admitted seconds of readings that the engine cannot spill.
- **Fix:** while a node is short of memory and its engine has over a quarter of the budget, and for 3 s more, the window is 250 ms.
- **Test:** `FlowControllerTest.OnlyAFullEngineNarrowsTheWindow`.
- **Result and cost:** twelve sources send a backlog to one node, which has a budget of 128 MiB. Three alternating runs:

| Requests of each source | Peak before, MiB | Peak after, MiB | Until all are accepted, before | After |
|---|---|---|---|---|
| 40 of 4,000 readings, for 100 ms each | 236, 220, 221 | 135, 134, 135 | 3 s | 4 s |
| 5 of 80,000 readings, for 1 s each | 427, 507, 464 | 246, 231, 231 | 11 to 13 s | 15 to 17 s |

Three overloads of 30 s, as at the top and with 40 LPs, peaked at 255, 337 and 326 MiB before, and at 240, 284 and 308 MiB after. The highest
high-water marks were 345 and 324 MiB, against 311 for the idle node and its budget. They committed 0.75 to 1.08 million readings/s before, and 0.84
to 1.21 million after. That is one run each on a busy host, and the differences are within the variation above.

**Tried without a gain:** when the account is exhausted, admitting holders only within 50 ms of the closed time. The first row gave 233 MiB, probably
because the closed time follows the watermarks, not the engine.

## Readings on demand

Both cases use one node with a budget of 128 MiB, on a busy host.

- **One timestamp.** The engine needs all of its readings at once, and two million grew the node by 462 MiB. An LP now admits its sensor count
  plus 131,072 for each timestamp, and the node grew by 41 MiB.
- **Twelve backlogs.** Commit needs the oldest request of every holder, and refusing them [stops commit](large_requests_starve_limiting_source.md).
  A full engine now leaves new readings in the tails, and loads them oldest first; the first of them bounds GVT. It remembers the later readings that it
  has, which are few, instead of those that it lacks.

| Cumulative change, for requests of 80,000 readings | Growth, MiB | Note |
|---|---|---|
| None | 234 | 17 s |
| Readings on demand | 145, 167, 147 | The engine stays at 10 MiB. Up to 157 s: each loaded reading traversed all later executions. |
| Those executions are undone first; uncommitted readings are packed under heap pressure | 190, 198 | 13 s. Each backlog unpacks the others' chunks, and a split chunk kept its whole capacity. |
| A split frees that capacity; packing is 8 times faster while it is behind | 136, 112, 126 | Packing ended the pressure, and the tails grew again. |
| Packing outlasts the pressure by 3 s | 110, 108, 108 | |

The tests are in `test_ingest_memory.py`.

## Bursts of many LPs

Twelve LPs that reached their limit at one timestamp grew a node by 340 MiB, with a budget of 128 MiB.

| Option | Result |
|---|---|
| Divide the limit among the LPs | Not built: with 400 LPs it refuses a few hundred readings that fit easily |
| Count each timestamp exactly for the node | Not built: a lookup for each reading of the ordinary load |
| Count the timestamp of every 16,381st reading, in all replicas of the node | Chosen. The growth is 104 MiB. Which reading is the first refused one depends on the placement. |

## Loads of missing segments

A request that repeats old readings can need hundreds of segments that the node lacks, and both sides held each one whole while it was copied.
Now a node receives two large segments at a time, and a sender that holds two keeps a further one only once its second page is requested. That one is read twice.

## Still open

- Without a script: writers without a hold are admitted until the account is exhausted, and the account omits fragmentation. Behind a silent hold, an independent model-run test saw
  75 MiB of growth with a budget of 64 MiB. Counting an estimate of the heap [stopped ingest](heap_pressure_exhausts_account.md).
  Queries, repairs, backups and the log still hold a whole compressed segment or tail.
