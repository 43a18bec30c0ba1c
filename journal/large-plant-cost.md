# What the fixes cost a large plant

750,000 objects and 30,000 readings/s on five nodes that share eight cores. One node is killed after 15 s, and commit may
stall for at most 2 s. 37eeff9 against 3af220f, alternately, on an idle server:

| Three runs | 37eeff9 | 3af220f |
|---|---|---|
| Commit stall, s | 1.4, 1.4, 1.4 | 1.6, 1.8, 2.1 |
| Peak memory of a node, MiB | 1,717, 1,693, 1,730 | 2,177, 2,107, 2,205 |
| CPU time of the whole run, s | 184, 179, 197 | 336, 335, 370 |

## Cause

The forecast of this plant needs 248 MiB on each node, and the default budget allows 192 MiB. 37eeff9 refused it.
3af220f ran it [by accident](bugs/oversized_forecast_admitted.md), and now it is refused again.

Single runs under `perf` follow. The machine was busy, so their stalls cannot be compared.
CPU times are those of four nodes in the 14 s before the kill.

| | 37eeff9 | 37eeff9, killed after 85 s | Shortly before 3af220f | 3af220f, forecast disabled |
|---|---|---|---|---|
| Load average, 32 cores | 32 | 30 | 35 | 38 |
| Thread `scenario`, s | 0 | 0 | 22 | 0 |
| Threads `twinwarp`, s | 16 | 21 | 23 | 21 |
| Thread `storage-scrub`, s | 0.2 | 2.8 | 4.9 | 6.4 |
| Largest node 5 s before the kill, MiB | 1,616 | 1,666 | 2,085 | 1,736 |
| Peak memory of a node, MiB | 1,697 | 1,935 | 2,152 | 1,983 |
| Commit stall, s | 1.6 | 2.0 | 1.8 | 2.3 |
| Of it, the recovery of the epoch, s | 1.1 | 1.6 | 1.4 | 1.7 |

## What remains

37eeff9 against the fix, alternately, on an idle server:

| Three runs | 37eeff9 | 5c12055 |
|---|---|---|
| Commit stall, s | 1.8, 1.6, 1.7 | 1.6, 1.7, 1.5 |
| Peak memory of a node, MiB | 1,721, 1,694, 1,939 | 1,926, 1,982, 2,084 |
| CPU time of the whole run, s | 213, 201, 211 | 242, 245, 233 |

- At a load average of 94, one run with the fix stalled for 2.3 s.
- A node has about 120 MiB more before the kill, and 270 MiB more at its peak. The cause is not isolated. Tails count 157 MiB
  instead of 12, but they now also count their states.
- After the kill, the encoding and decoding of state deltas are new in the profile: about 2% of the `twinwarp` threads.
- `storage-scrub` mostly creates and synchronizes files, probably to move values out of the log. It runs at low priority.
