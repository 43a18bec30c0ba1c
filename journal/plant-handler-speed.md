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

## After cache blocking

With the states in the cache ([cache-blocking](cache-blocking.md)), Callgrind counts about 800
instructions for each event in the engine and the handler, three quarters of them in the handler. A
hand-off is 2.56 events. A loop specialized for plain lines takes 36 ns for a hand-off, so we looked for
the rest. The profile is flat: the largest items are the construction of `Step` (48 instructions),
`invoke_handler` (38), removing a slot (27), the queue (25 to push, 23 to pop) and each send (20).

The machine was overloaded, so the variants ran concurrently, pinned to one core, and we compared their
CPU times. Identical code differs by about 2% in this way.

| Change | Own gain | Kept |
|---|---|---|
| Outputs go to a preallocated array. In the flattened handler GCC had compiled `emplace_back` to `rep stos`. | 2-4% | Yes |
| `serve_borrowers` scans a fleet's records once for each loan, with a constant stride, instead of four times | 16-24% of a run with three fleets of 200 AGVs; its share fell from 24% to 13% | Yes |
| Placement `new` of the message in the output | None; GCC still copied it through the stack | No |
| The message's first word assembled in a register | None. The two store-forwarding stalls, 7% of the samples, left the profile, but the time stayed. | No |
| `-O3`, `-fno-tree-vectorize`, profile-guided optimization of the handler | None (0.78 s and 0.89-0.91 s for each, as without) | No |
| Treating every block as hot (`hot-bb-frequency-fraction`) | 2-7% slower | No |

A fleet's scan is still linear, because an index would change the stored states and so every digest.

We did not build a second handler for plain objects. The tests for features that an object lacks are an
estimated 100 well-predicted instructions, so it would gain perhaps 15% for a second copy of the rules.
The floor needs one step for each hand-off instead of a timer, a part and a credit, which is another
model with other results.
