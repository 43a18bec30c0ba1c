# The cost of a reading

## Problem

Five one-core machines held under 100,000 readings/s at a lag p99 of 500 ms, against a target of 300,000. A
reading cost 8.7 µs over its three copies, and the estimated floor is 1.4 µs plus 1.2 µs for packets.

## Method

Three clusters of five one-core machines ran the same builds in turn, with the reference plant, TLS and no
forecast: 30 s of warm-up, and 33 s of measurement. The machines differ by up to a factor of two, change from
minute to minute, and lose time to their host once they are about 65% busy. Differences under 10% are noise.

## Each change at 100,000 readings/s

Each row adds to the one above. User time is the mean of the 15 nodes.

| Build | User time, % of a core | Lag p99 of the three clusters, ms |
|---|---|---|
| af517d9 | 27.5 | 1,135; 6,882; 5,261 |
| [Spread boundaries](sealing.md) | 28.9 | 677; 10,366; 2,459 |
| Sealing in steps, and sorted arrays | 25.6 | 551; 978; 939 |
| Flat sensor tables | 24.7 | 498; 1,759; 666 |

Sorted arrays alone: inserting 614,400 nearly ordered readings took 110 to 117 ns each, and 199 to 254 ns in the
B-tree. Spreading matters little on five nodes, where each holds 60% of the LPs anyway.

## Allocators

Each was preloaded into the last build.

| Allocator | User time | Lag p99, ms | Note |
|---|---|---|---|
| glibc | 24.7 | 498; 1,759; 666 | |
| glibc with huge pages | 22.7 | 464; 843; 509 | |
| jemalloc with huge pages | 22.5 | 458; 837; 779 | Hangs at start under libfaketime, which the clock tests use |
| mimalloc | 22.9 | 337; 5,915; 890 | |
| mimalloc with huge pages | 21.6 | 356; 3,228; 660 | |
| **tcmalloc** | 21.0 | 435; 3,323; 453 | About 20 MB more memory |

The plan was jemalloc. Huge pages also lengthened the task that loads the plant from about 500 to 900 ms, which is
4 ms for the first touch of each page, and a task must stay under 5 ms.

## Where the rest goes

With the [append-only log](append-only-log.md) and tcmalloc, a node at 200,000 readings/s was 53% busy:

| Part | % of a core |
|---|---|
| twinwarp's user time, of which zstd 2.1, TLS 2.6, allocation 1.7 and the engine 2.9 | 22 |
| Network: the machine's tunnel and twinwarp's system calls | 16 |
| Disk: the log writer and the kernel's workers, for about 400 syncs a second | 10 |

No function has more than 2.5%, and most of those wait for the cache.

| Change | Own gain, from profiles |
|---|---|
| The parser prefetches 32 sensors in three passes | Lookups and validation, 6% of a node's process, left the top of the profile |
| A reading prefetches its receiver's state | Not separable from noise; the two misses were 80% of `run_events` |
| A hot object's stragglers continue from the previous one's position | `execute_with_rollback` fell from 8.3% to 2.0% of the process |
| Tails pack only their excess over a third of the memory budget | With the row above, 4.53 s to 3.99 s of CPU in 10 s |
| zstd level -1 for readings | Not built: 0.06 µs for 6% more disk |

## Fewer syncs and packets

At 300,000 readings/s. The commit "Try three ways to spend less on packets and syncs" has the code.

| Series | Variant | Lag p99, ms | Idle time of the best cluster |
|---|---|---|---|
| 1 | None | no result; 11,189; 342 | 33% |
| 1 | Requests that arrive during an append wait for it | no result; 8,946; 815 | 28% |
| 1 | That, and `sched_yield` between slices | no result; no result; 271 | 38% |
| 2 | None | 2,541; 3,337; 841 | 28% |
| 2 | `sched_yield` | 4,956; 8,511; 562 | 25% |
| 2 | That, and 5 ms between syncs | no result; 985; 382 | 34% |

"No result" means that the feed's backlog outlasted the run. Group admission did not reduce the syncs, since a node also
syncs for two other primaries. Yielding gained nothing repeatable. Spacing the syncs also groups the replies, and is
built. It applies only while the log takes 1 MB/s and the process a fifth of the machine, so the main job never waits.

## Result on five machines

| Load | Lag p99 of an earlier series, ms | Lag p99 of the last series, ms |
|---|---|---|
| 300,000/s | 7,940; 3,383; 397 | 557; 1,107; 472 |
| 300,000/s, 80% on a dozen sensors | 5,495; 3,495; 6,941 | 1,341; 1,093; 1,020 |

In the last series every cluster held the rate in one epoch, at a median lag of 243 to 380 ms. The p99 target is met on
one cluster of three, and not with the skew. That series has the straggler and packing changes, but it also ran on
other machines, so the difference is not their gain alone. In four of the five failed runs of the earlier series the
weakest machine was relieved, which overloads the other four.

## The feed

One feed needed 3.3 µs for a reading and saturated a core at 300,000/s, because it visits sensors in random order. It now
passes the LP to the writer, and prefetches names and ranges: 2.0 µs with tcmalloc. The first prefetches did nothing,
since GCC 12 deletes a call of a function that only prefetches. One generator machine for three clusters was also a
mistake: its tunnel saturated, and we discarded that series.

Compressing the plant download did not let 18 feeds start together. Their 1,000 gateways registered before routing was
known, all through one node, and hedged to that same node with a new connection every 100 ms. Each handshake took it
6 ms, because the system's OpenSSL prefers P-384. Feeds now wait for routing, hedge to the same node only every 2 s, and
offer X25519.

## The large plant

750,000 objects in 5,000 LPs on 80 one-core machines, with the default `failure_timeout` and forecast. 18 feeds ran on
three four-core machines.

| Rate | Duration | Lag p50, p95, p99, ms | Epoch changes |
|---|---|---|---|
| 1,000,000/s | 600 s | 371; 730; 1,513 | None |
| 2,000,000/s | 60 s | 2,618; 16,532; 17,699 | One node was relieved, and returned |

The cluster held 1,000,000/s, and the replay of a 3 s sample gave the same digest. The p99 target of 500 ms is missed.
The largest node grew from 1.1 to 1.3 GB. The coordinator's machine was 93% busy, and the generators 75% with up to 30% of
their time lost to the host, so the second row cannot separate the cluster's limit from theirs.

Commit time stalled for 3.7 s in the last seconds of the first run, and one node was
evicted for 4 s just after it, during the verification. [The tail of the lag](large-plant-lag.md) continues from here.

Every node still holds the whole plant. Only the peak while loading it fell, from 2.07 to 1.17 GB.
