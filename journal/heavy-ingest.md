# Five machines near saturation

## Problem

At 300,000 readings/s on five one-core machines, the lag p99 was 472 to 1,107 ms against a target of 500. With 80% of the
readings on twelve sensors it was 1,020 to 1,341 ms. In a profile, no function had more than 3% of a machine. The process had 31%,
the network tunnel about 25%, the disk 9% and the forecast 7 to 11%. So the remedies had to be fewer packets and lower peaks.

## What stayed

| Change | Reason |
|---|---|
| Writers compress requests | The client sends 6.7 instead of 27 MB/s, and one client generates 1,000,000 readings/s |
| A writer sorts a batch, and sends one request to each primary | Fewer requests, and longer runs for one LP |
| A node flushes its messages when it is idle, or after 8 ms (069fbc7) | About 10% fewer packets and syncs |
| Sealing compresses faster, also paces a hot LP, and writes 256 KiB at a time | Lower peaks at the end of a segment |
| What-ifs get 15% of the core | The same |

The last three apply only under heavy ingest. Apart from the first and the third, they were measured only together.

## What lost

Each cell is one run of `bench/main_job.py --rate 300000`, as lag p50 / p99 in ms. The cells of a row are from one alternating
series. Rows cannot be compared, because the machines' speed changed between them.

| Design | Load | With it | Without it |
|---|---|---|---|
| Flush every 10 ms (d568c94, removed in ac5ef8d) | Uniform | 285 / 397 | 241 / 411 |
| | Skewed | 590 / 1,391 | 1,345 / 2,551 |
| | Skewed, later | 374 / 648 | 229 / 924 |
| Commit rounds of 30 ms (7165201, removed in 5801e1a) | Skewed | 238 / 477 | 214 / 308 |

The periodic flush helped a saturated node, but each hop of a round waited for it, also on a node with idle time. The deferred
flush waits only while there is other work. In the last series, a build without it had 219 / 313, so its gain in lag is unproven.

I expected compression to free much of the tunnel's time, at an estimated 19 ns a byte. A byte costs about 5 ns and a packet about
100 µs. The tunnel fell only from 24 to 21% of a machine, and the lag stayed at 299 / 675 against 295 / 649.

## Result

[Performance](../docs/performance.md#ingest-rate-and-scale) has the final series. While the coordinator's machine lost 13 to 20% of its
time to its host, nearly the same code missed the target: a p99 of 798 ms for the uniform load, and 819 to 1,932 ms for the skewed one.

The final series alternated with d49a1b0 on the same machines.

| Lag p99 at 300,000 readings/s, ms | d49a1b0 | Final |
|---|---|---|
| Uniform load | 485 (471-756) | 341 (329-394) |
| 80% on 12 sensors | 1,612; 3,100 | 332 (299-409) |
