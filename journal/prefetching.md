# Cache misses in the reference plant

**Problem.** The first sequential run of the reference plant took 39.7 s for 87 million events, 450 ns each,
while 16 threads took 2.0 s. A speedup of 20 on 16 threads means that the baseline is slow. A plant of 750
objects cost 105 ns an event with the same code, so three quarters of the time were cache misses.

The queue already prefetched the next events of its sorted run and two lines of their states. But a hand-off is a
timer followed by zero-delay events to the neighbors (the part, then a credit), and those never pass through the
run. Each event also read a 504-byte definition and two link vectors on the heap.

**Tried first**, with single runs on a busy machine, in ns an event:

| Change | ns |
|---|---|
| None | 490-550 |
| Huge pages for the whole heap | 500: the guess that TLB misses dominate was wrong |
| Prefetch the receiver's whole state and definition | 352 |
| Also the states of the objects at index ±1, but no definitions | 385 |
| States and definitions of the receiver and of ±1 | 280-285 |
| The same for ±2 | 326: too many useless loads |
| Time Warp, one engine for each LP, taking turns on one thread in windows of 239 s | 240-300 |
| The same in windows of 60 s | 413 |
| The same in windows of 600 s | 336, with 2.6% undone |

**Taking turns** is cache blocking in simulated time: transfers between LPs take at least 240 s, so an LP can run that
long alone, and reuses each object about 12 times. It halved the cost. But all LPs' records of a whole window stay in
the log (170 MB), it depends on a long lookahead, and the sequential engine cannot use it. Once prefetching
existed it gained nothing: 0.80 s (0.77-0.84) against 0.80 s (0.75-0.95) for one engine. It is `tiles` in the
[experiment driver](kernel-measurements.md).

**Decision.** `Model::get_access_hint` names an object's constants and its two usual zero-delay receivers, and
both engines prefetch in three stages, 12, 5 and 2 events ahead. Index ±1 would have worked only for generated plants.
The engine copies the hints at start-up, so there is no virtual call for each event. The plant put the fields that a
hand-off reads into two cache lines; without that, the hints gained only 15% (488 to 416 ns).

With that layout, by the [common method](kernel-measurements.md):

| Seconds | Sequential | 16 threads | Small worker |
|---|---|---|---|
| No prefetching | 0.85 (0.81-1.01) | | |
| Events and receivers' states | 0.82 (0.78-0.99) | 0.39 (0.37-0.41) | 1.33 (1.26-1.69) |
| With hints | 0.57 (0.55-0.76) | 0.36 (0.35-0.41) | 1.32 (1.29-1.80) |

Hints cost nothing when the model fits in cache, so they are always on. They help the sequential engine most, and
so *lowered* the reported speedup of 16 threads; with the plant's own changes it fell from 20 to under 10.

**A trap.** GCC 12 treats a function that only prefetches as having no effect, and deletes calls to it unless it
is inlined first. The prefetching functions are `always_inline` for that reason.
