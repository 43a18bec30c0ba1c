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

## One set of rules, compiled for each profile

We had estimated that a handler for plain objects would gain 15%, at the price of a second copy of the rules. Both
were wrong. The rules now take any step type, and `SpecializedStep` answers with constants what its `Profile` rules
out: tracking, stops, loans, a second link, a second slot. The compiler makes one copy for each profile and message
kind. Events and digests are unchanged, and `ObjectProfileTest` compares every profile with the general handler.

Instructions are Callgrind's count for a 2 h what-if of `generate --objects 3000`, fixed costs included. Times are
CPU seconds for 4 h of the reference plant. Both are the full run of `run_benchmark`, edited for that horizon and
for a start after 20 minutes. The machines' speed varied by a factor of two within minutes, so all variants
ran at once, pinned to one core; the three figures are three such cores. Each row includes those above it.

| Change | Commit | Instructions for each event | Seconds | Own gain |
|---|---|---|---|---|
| Before | d49a1b0 | 866 | 6.99, 6.52, 5.82 | |
| A table of specialized functions, constants in one cache line, and a calendar queue within a window | 6c6835d | 541 | 5.68, 5.23, 5.03 | 1.21x |
| The handler inlined into `EventLoop`, events built in their queue, deliveries to other groups in batches | 82869e7 | 484 | 4.69, 4.25, 4.22 | 1.21x |
| No conversion to `Step` for a credit; parts not unpacked into bit-fields | 1f1222e | 437 | 4.25, 3.98, 3.87 | 1.09x |
| KPI samples into flat arrays, with prefetching | c8ef83a | 429 | 4.05, 3.85, 3.75 | 1.04x |

The first design derived the specialized step from `Step`. Its address escaped to every rare case, so its fields were
reloaded after each store, and each write tested for an undo log. The second is a separate type that converts to a
`Step` only when a rare case needs one.

| Tried and dropped | Result |
|---|---|
| Profile-guided optimization of the handler | 3%; not worth a training step in the build |
| `gnu::cold` on the rare calls | None, but kept as documentation |
| Copying all states into fresh contiguous memory every 40 simulated minutes | 1-3% slower |

## Totals

Full runs of 8 h, in CPU seconds. Alternating runs could not resolve the coupled plant: in the second and third new
run, the sequential engine was up to 1.6 times slower than in the first too.

| Method | Plant | Before | After |
|---|---|---|---|
| At once on one core; three cores; d49a1b0 against the final code | Reference | 9.1, 9.2, 9.4 | 5.0, 5.2, 5.2 |
| | Coupled | 18.1, 19.8, 22.0 | 15.8, 17.0, 18.6 |
| Alternating, `run_benchmark PLANT 4`; 9f3dd20 against cc9cb5e | Reference | 8.6, 8.8, 8.3 | 5.2, 7.7, 6.5 |
| | Coupled | 14.8, 13.6, 12.9 | 13.3, 24.8, 24.2 |

## What is left

Half the instructions gave 1.6 to 1.8 times the speed, not the three times that we wanted. A hand-off is still 2.56 events
and about 1,100 instructions. An event of a plain object takes about 300: 65 to enter and leave it, 55 for a send, 30
for the clocks, 35 in the queue, and the rest in the rules. The 9% of events with special rules take 500 each. No line
has more than 3% of the loop.

We counted what a different model would save. Sending a part to a conveyor with its travel time removes 10% of the events,
merging a request with its part 5%, and ignoring credits that unblock nothing 4% of the instructions. Each changes what
queries and tracking see, so none was built. The floor of 36 ns needs hand-offs as direct calls among the objects of one
line, without event keys. That is a second model, whose results Time Warp could not reproduce.
