# Build time and CI time

## Problem

A full build of release 0.1.0 (309 sources, 59,000 lines) took 35m25 user and 4m37 system time.
No file dominated: the mean was 7.7 s. All times here are CPU times on a shared machine, where
the same compilation varied by a factor of 1.6.

## Options

The first guess was that parsing headers was the cost. It is about half. The rest is the
instantiation and optimization of the same templates (JSON, fmt, Protobuf, CLI11) in every file.

| Seconds for one file | Plain | Parse only | Precompiled: std, Abseil, fmt, Protobuf, JSON | Also Asio, CLI11, GoogleMock |
|---|---|---|---|---|
| Empty | | | 1.1 | 5.7 |
| `status_command.cc` | 15.6 | 6.0 | 13.1 | 14.9 |
| `part_routes.cc` | 9.7 | 5.5 | 7.5 | 13.7 |
| `voter.cc` | 8.8 | 4.3 | 11.1 | 15.1 |

- **Precompiled headers** gain a quarter at best with GCC 12, and a large one loses, because every
  file still instantiates and compiles what the header's inline functions use.
- **`-O1` for tests** gained nothing (10.8-12.9 s against 9.9-13.3 s for one unit) and was removed.
- **`-O0` for cold layers** was not built. The linker keeps the first copy of an inline function,
  so an unoptimized copy from `cli` could replace the one on a hot path.
- **A larger heap before GCC collects garbage** gains about 15% (15.3-20.7 s against 20.3-24.3 s
  for `twin`). The largest compiler process then needs 2 GB.
- **One translation unit for each directory** shares the parsing and the instantiation. `cli` fell
  from 334 s to 31-40 s and `api` from 274 s to 49-81 s, with the larger heap. Five names collided.

## Result

| Tree | Lines | User and system time |
|---|---|---|
| Release 0.1.0 | 59,000 | 40m02 |
| About the same code in unity units, on a quiet machine | | 11m11 |
| The final layout, on a busy machine | 73,000 | 19m44 |

Three files that are in no unit took 65 s in the last build and 64 s in the first, so those two
rows compare. The command is `CCACHE_DISABLE=1 cmake --build build`.

| After a change to | Before: CPU, longest file | After, with a quarter more code |
|---|---|---|
| `twin_service.h` | 462 s, 16 s | 292 s, 61 s |
| `messenger.h` | 218 s, 14 s | 219 s, 42 s |

The cost is latency: with many idle cores, or after an edit of one file, a unit of up to a minute
replaces files of 5 to 15 s. `-DTWINWARP_UNITY_BUILD=OFF` is for that case.

## What stays out of the units

| Instructions (Cachegrind), against separate files | Everything in units | Kernel separate |
|---|---|---|
| PHOLD, sequential | -0.1% | 0.0% |
| PHOLD, Time Warp | +4.0% | 0.0% |
| Plant, sequential | +0.9% | +0.1% |
| Plant, Time Warp | +3.1% | +0.1% |
| Five simulator seeds | +0.4% | not measured |

A node's CPU time for 500,000 posted readings (2.85-3.13 s against 2.84-3.00 s) and for 30,000
reads (2.76-3.40 s against 2.82-3.33 s) did not change.

The plant's handler keeps its own unit: with all of `plant/model` visible, `gnu::flatten` inlined
so much that the unit took 56 s. The Beast code is apart so that an edit of a route does not
compile it.

## CI

The steps ran in sequence, although the end-to-end tests mostly wait. After the build they now run
concurrently, the processor-bound ones under `nice`. pytest distributed whole files, so the longest
file set the time; now only tests that share a module's fixture stay together.

clang-tidy spent its time in the headers: 19 s of user time for one route file, and 46 s for
the unit of 31 files. It now runs on the units. Three checks see only the main file, so each source
is also parsed alone for them (5 s), which finds missing includes too. A planted fault of each kind
(naming, use after move, unused declaration, missing include) was reported.

## The critical path at version 6

CI took 2,754 s on 32 cores, although its 470 CPU-minutes need only 900 s of them. Three serial tails caused the rest.

| Tail | Before | Change | After |
|---|---|---|---|
| The plant's handler under AddressSanitizer | Over 10 min to compile | Sanitized builds omit `gnu::flatten` | 38 s of CPU time |
| `SeedDeterminesEveryMessage` under it | Over 8 min, and it started last | Six groups of seeds, and one test that the fingerprints differ. The simulator's tests start first. | 10 or 30 runs in a test instead of 60 |
| `test_fields_of_a_what_if` under it | Most of the step's 860 s | Four shards for each scenario, which start first | Not measured alone |

That step had as many jobs as the others for 40% of the work, so it ran alone for half of its time. It now has 32 jobs, and the others 12 each.
The last two steps stay in sequence, since both check for stalls and need idle cores.
