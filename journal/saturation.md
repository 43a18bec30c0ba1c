# A saturated cluster

**Problem.** At 300,000 readings/s, five one-core machines had a lag p99 of 2.9 to 15 s in eight runs of a38c192c, against 288 to 461 ms for 7ffd00f.
The protocol thread used 48% of the core instead of 35%. [Admission](../docs/internals/admission.md#saturation) has the rules that followed.

## What multiplied the work

| Cause | Evidence | Change |
|---|---|---|
| A node that was silent for 150 ms was demoted for 60 s. Its substitute then had twice the work, and was silent next. | 1 to 8 epochs in each run. The backlog lengthens the timeout only while no watermark limits commit, so a lag of 10 s did not. | A timeout of 2 s, demotions of 2 s, and no moves to quieter nodes |
| Each epoch also demoted the nodes whose probe was a heartbeat late | Pairs of nodes were silent in one millisecond | They get the whole silence timeout |
| Writers sent copies of overdue requests, which the standby forwards to the same primary | 1,000,000 duplicates in 19,000,000 readings, in the emulation | A response header delays copies to 600 ms: 0 to 21,000 duplicates |
| The log waits for three members, so nothing bounded what waited in front of the others' pings | By reading the code | 512 KiB in flight to a lagging member. Emulated overload: p99 1,245 against 1,696 ms, one run each. |

## On five machines

Lag p50/p99 in ms, one run of 40 s each. Each row ran on two sets of machines, between runs of 7ffd00f.

| Build | Runs | 7ffd00f |
|---|---|---|
| Saturation after 2 s at 25% of the core, a timeout of 1.2 s, 8 ms between sends | 790/3,169; 595/1,211; 7,787/10,533 (14 ms), all with a demotion. Without one: 443/691 (14 ms); 525/894 (0 ms) | 213/320; 217/302 |
| **After 250 ms, and demotions of 2 s** | 377/592; 361/577; 472/1,074; 429/665 | 230/443 |
| That, without the interval between sends | 407/1,157; 839/1,901 | |
| **Early packing, the window, and 6 ms** | 330/600; 363/722 | 243/393; 243/581 |
| That, and no firm grants | 347/584; 503/1,319 with a machine that lost 39% to its host. With 3 ms: 362/602; 339/547. With 10 ms: 357/550. | |

The first demotion came 0.9 s after the load began, while the nodes did handshakes and touched new memory, so the first meter was too slow.
The timeout of 2 s and the threshold of 8,000 readings/s came after these runs. The latter is for the large plant on 160 machines, where a node with two shares admits 13,000 readings/s.

## Emulation

Five local nodes with TLS, each pinned to a core and told that its machine has one. A real-time process on that core spends 40 to 60 µs for each
send or receive and 3 ns for each byte, and takes 5 to 10% of the time in bursts. Each figure is one run of 30 s after a warm-up of 32 s.

| Build | Lag p99, ms | Epochs | Bytes sent for a reading | Packets/s |
|---|---|---|---|---|
| a38c192c | 5,012 | 9 | 122 | 5,900 |
| The rules against epochs and copies, and the cheaper packing | 553 | 0 | 122 | 7,500 |
| And compressed history batches | 982; 535 | 0 | 99 | 7,400; 7,600 |
| And 8 ms between sends | 928 | 0 | 98 | 5,800 |
| 7ffd00f | 532 | 0 | 70 | 5,900 |

The emulation showed no gain from the interval, and 100 ms more at the median. It stays because of the machines.

With cores that are too slow for the load, a timeout of 1.2 s still gave 16 to 26 epochs and three times the lag of 7ffd00f. With 2 s and the second row of the
first table, another such run had one silence, six epochs that returned or balanced LPs, and a p99 of 10.5 s against 12.3 s. The two runs had different hosts.

## The cost of a reading

CPU time of all five processes, from sampled call stacks, in µs for a reading. The machine is a busy server, and the columns are from different runs.

| Part | 7ffd00f | Before early packing | After |
|---|---|---|---|
| HTTP, decompression and parsing | 0.7 | 0.7 | 0.7 |
| Admission, with the primary's own copy | 0.6 | 0.7 | 0.7 |
| The engine | 0.6 | 0.6 | 0.5 |
| The other members' appends | 0.3 | 0.9 | 0.9 |
| Packing and spilling tails | 0.1 | 0.6 | 0.4 |
| Sealing | 0.6 | 1.1 | 0.9 |
| The log's writer | 0.5 | 0.6 | 0.6 |
| The forecast | 1.1 | 0.9 | 0.9 |
| All, with TLS, system calls and the profiler's overhead | 7.6 | 9.3 | 9.2 |

**The roofline is about 2.5 µs.** Parsing 100 bytes of JSON takes 0.25, and the lookups of a sensor and its object three cache misses of 0.1. Five copies
take 0.05 each in memory, and sealing three takes 0.1 each. TLS and copies take 0.4 for 100 bytes at both ends, and 6,000 packets and 1,000 syncs a second take 1.0 in the kernel.
These are estimates. No function of the product has more than 2% of the time, except the engine's loop and handler, allocation and `memmove`.

| Change | Own gain |
|---|---|
| History batches over 4 KiB are compressed once for all four members | 19% of the bytes between all processes. The CPU time is within the noise. |
| Committed readings are packed early, into rows of 16 bytes, and stay in memory. Changes then need no packing. | Packing fell from 6.6 to 3.9% of the time, and disk writes from 254 to 207 bytes for a reading. |
| A radix sort of a segment's samples, faster compression of checkpoints and of spilled changes, and no bytewise copy in the log's writer | Each took about 1% of the profile before. The gain is not separable in a run. |

## What failed

- **Revoking at once for a late reading.** A quarter of the requests has one. Its verdict waits for a commit and for the archive, which delays the gateway's next flush:
  the p90 of a request is 135 to 155 ms, against 54. Without firm grants the lag was the same, so that rule was removed.
- **A lower limit for the tails** (a fifth of the budget) cut the page faults by a third, and not the lag. Early packing replaced it.
- **A budget for copies in the writers** was not built. In a stall of the whole cluster, the gateway of a failed primary would find it spent.
- **Witnesses that keep undecoded records** were not built; see [the quorum log](quorum-log.md). They could save at most 1 µs.

## Cost, and what is left

A node of the main job admits 375 readings/s, so its timeouts and hedges are unchanged. While a cluster is saturated, a paused or cut-off primary stops commit for 1 s and a recovery.

**The p99 of 7ffd00f is not reached.** The [final runs](where-the-time-goes.md#after-the-changes) had 898 against 374 ms, and those above about 580 ms against 300 to 580, and 340 against 230 at the median. The protocol thread needs a quarter more time,
and the machines are idle for 6 to 30% of the time instead of 19 to 39%. But most of the gap is the wait for the verdicts on late readings. Three rounds of the emulation, each with all four clusters at once:

| Build | Lag p50, ms | Lag p99, ms | Epochs | Refused | p90 of a request, ms |
|---|---|---|---|---|---|
| a38c192c | 8,011; 523; 517 | 11,535; 3,286; 3,268 | 7; 6; 8 | 0.02 to 0.06% | 632; 142; 133 |
| **As built** | 387; 313; 332 | 782; 583; 573 | 0; 0; 2 | 0.07 to 0.09% | 139; 118; 118 |
| As built, with a feed whose readings are never late | 274; 240; 249 | 916; 404; 450 | 0 | 0 | 79; 56; 57 |
| 7ffd00f | 261; 228; 232 | 587; 475; 584 | 0 | 0.08 to 0.09% | 86; 65; 64 |

The next step is a watermark that follows the durability of the previous request, and not its verdicts. That needs a new field of the API.

**One saturated primary marked the whole cluster,** until [that was fixed](bugs/one_primary_saturates_the_cluster.md). It fits five machines. On 160 with the large plant, one run had 29 epochs instead of 71 and no collapse. But its lag with the feed alone was 0.9 s at the median
instead of 0.4, on worse hosts and with other changes. A few primaries with hot sensors on slow machines limited commit, and the state kept their LPs from moving to quieter replicas that had capacity.
A demotion also still happens in the first second of a load at times, and then ends after 2 s.
