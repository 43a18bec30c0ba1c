# Successive overloads exceeded memory_budget

- **Found by** `bench/overload.py`. Repeated with five local nodes on four cores, 6,000 objects, a budget of 256 MiB (53 MiB idle),
  and three overloads of 3,000,000 readings/s: the sampled peaks were 443, 660 and 761 MiB. Every figure here is one run.
- **Cause:** up to 602 MiB were free pages, which went back at 256 KiB a tick. Allocator caches, requests in progress and the forecast are in no
  account. A scan's arena kept every decoded part of a segment, and a segment that was loaded from a peer stayed decoded.
- **Fix:** above three quarters of the budget, free pages go back at once. If that is not enough, unused models go, and unpacked
  readings count twice. A scan keeps one part, a loaded segment is spilled, and a query keeps its models only while it runs.
- **Result:** 264, 310 and 548 MiB, so **this is only partly fixed**. A first overload with two paused nodes peaked at 264 MiB.
- **Remaining:** in heap samples at two later peaks, most was whole encoded segments of about 40 MiB: in the strings of
  `SegmentEncoder`, in the segment writer's copy, and on both sides of a repair. `Storage` must write and read a segment in pieces.
- **Tried alone:** a faster return of pages gave 335, 337 and 395 MiB.
- **Test:** only the benchmarks. `bench/memory_growth.py` (30 minutes, budget 128 MiB) levels off after 16 minutes, at 175 to 200 MiB before and
  150 to 165 MiB with the first two measures.
- **Cost:** readings are packed, and sources slowed, earlier; not measured.
