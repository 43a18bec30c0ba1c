# The speed of the plant's event handler

## Problem

One shift of the reference plant took 38 s on the sequential engine: 435 ns for each event,
against 163 ns on a plant of 3,000 objects. The profile of the large plant was cache misses:
the fields that a hand-off reads were spread over the object's definition, and its links were
two heap vectors. The profile of the small plant was flat, over some twenty small functions in
five files.

## Measurements

Seconds, median (range) of three alternating runs on a busy machine, sequential engine, before
the kernel prefetched anything for the model. Each row includes those above it. Twelve
earlier runs of one binary took 0.70-1.26 s on the small plant and 1.65-2.26 s on the large one.

| Change | 3,000 objects, 15 h | 60,000 objects, 20 min |
|---|---|---|
| None | 1.04 (1.02-1.34) | 2.03 (1.99-2.04) |
| Hot fields in two cache lines, the first link inline, huge pages | 1.11 (0.96-1.21) | 1.62 (1.53-1.72) |
| The handler as one translation unit | 1.06 (0.83-1.07) | 1.48 (1.44-1.66) |
| `gnu::flatten` on `handle_event` | 0.70 (0.62-0.80) | 1.37 (1.29-1.39) |

The layout helps only the large plant, and inlining mainly the small one, which is the size of
a node's share in a distributed run. One translation unit alone gains nothing measurable, but
`flatten` needs it. It adds 74 KB of code.

Prefetching the neighbors' definitions from within the handler gained nothing: 1.40 s
(1.20-1.60) against 1.25 s (1.21-1.37). The neighbor runs next, so there is no time to hide the
miss. A quarter of the time was then misses on the *states* of zero-delay receivers, which only
the engine can request early. That became `Model::get_access_hint`.
