# Exact-differential simulation

## Problem

A what-if usually changes one station, and its replications share their random numbers with the
baseline's. Most lines therefore execute exactly the baseline's events for hours, and every run computed
them again. A prototype that re-simulated only lines whose inputs differ (Hanai et al., 2015) was 6 times
faster for one station. But it ran at 0.6 times the speed once all lines had diverged, and had no KPIs.

## Design

A baseline records each *tile* (about one line): checkpoints, and the events that it received from other
tiles. In a differential run a tile is inactive until an input is missing or new. It is then restored,
replayed up to that event's key, and simulated from there.

- **Which recorded events still hold** is one comparison. An object's (send time, index) only grows, so
  activation stores that pair, and the recorded events before it are valid. The prototype needed a second
  index by sender and a flag for each event.
- **There is no switch to a full run.** We planned a threshold, but it became unnecessary: inputs are
  compressed for each tile, and opened only where an active and an inactive tile meet. When all tiles are
  active nothing is opened, and a replay is work that a full run would do too.
- **Inactive tiles contribute their recorded KPI totals.** A part in transit is attributed to its
  *sender's* tile. Attributing it to the receiver, as snapshots do, is wrong: an inactive receiver may have
  a different part on its way. At a sample time that the baseline lacks, all tiles become active.
- **Tiles never become inactive again.** A stop stays in a station's cumulative counters.

## Results

CPU seconds for 8 h with 32 samples, median (range) of three one-core VMs, from the `run_benchmark`
target. Runs per core-second are the reciprocals. A differential time is the mean of eight random
changes, with the share of a full run's events that it executed. fbb5bbe is `twinwarp simulate` on the same
VMs, without loading and without KPI samples, which favors it. The VMs' speed varied by 30% within minutes.

| Plant | fbb5bbe | Full | Recorded | Station stops 30 min | Cycle +20% | Area stops 30 min |
|---|---|---|---|---|---|---|
| Reference | 19.8 (15.8-26.6) | 9.3 (6.7-10.5) | 11.2 (8.5-14.7) | 3.3 (2.0-3.8), 22% | 2.7 (2.6-3.0), 19% | 6.8 (5.8-7.1), 59% |
| Coupled | 17.3 (12.5-17.7) | 13.9 (13.1-16.3) | 16.6 (14.8-18.3) | 5.6 (5.5-6.7), 34% | 4.3 (4.1-5.4), 20% | 10.3 (10.1-12.4), 68% |
| Transfers of 12-18 s | 21.2 (19.6-22.1) | 17.1 (17.0-18.3) | 21.0 (19.6-22.8) | 2.6 (2.6-3.5), 16% | 4.3 (4.2-4.4), 15% | 10.2 (9.5-11.1), 61% |
| One-slot buffers for transfers | 18.4 (15.9-19.7) | 16.4 (14.7-16.8) | 20.1 (16.4-21.5) | 8.2 (7.1-9.7), 39% | 7.3 (7.2-7.9), 27% | 11.2 (10.0-12.9), 65% |
| Five shared AGV fleets | 22.6 (22.4-24.2) | 11.4 (9.4-11.9) | 13.6 (11.5-14.3) | 3.4 (3.1-4.2), 30% | 2.5 (2.1-2.9), 17% | 6.8 (5.5-7.7), 59% |
| One serial line | 18.9 (17.5-20.7) | 20.1 (15.9-21.4) | 23.4 (23.4-23.8) | 0.23 (0.20-0.24), 0.5% | 0.21 (0.18-0.26), 0.3% | 0.34 (0.29-0.39), 2% |
| 3,000 objects joined by AGVs | 0.84 (0.80-0.92) | 0.71 (0.67-0.78) | 0.97 (0.91-1.03) | 0.51 (0.48-0.55), 65% | 0.60 (0.38-0.65), 70% | 0.60 (0.43-0.68), 80% |
| `examples/car-plant.json`, in ms | 51 (40-51) | 46 (33-56) | 62 (46-72) | 34 (31-41), 73% | 28 (20-32), 53% | 29 (28-44), 74% |

The third row is commit 3a4f503, and the others 11fabc8. A reference run without a change takes 0.29 s,
much of it to restore the final state. Its baseline has 83 MiB.

The gain for one station is 6-7 times, short of the tenfold target. Each line supplies three others, and
credits carry a difference upstream too, so a fifth of all events are in lines whose inputs do differ.

**KPI samples.** Thirty-two samples took 1.34-1.41 s through snapshots, and take 0.66-0.73 s from the
states in place. Time Warp workers still use snapshots: divided among 75 workers, that is 20 ms each.

### With the specialized handler

Commit 9f3dd20 against 53d8951: median (range) of three alternating runs of `run_benchmark PLANT 8`. Five plants ran at
once on one 8-core VM, whose host was busier than for the table above. The changes hit other stations than there.
`bench/plant_shapes.py` writes the last three plants.

| Plant | Commit | Full | Recorded | Station stops | Area stops |
|---|---|---|---|---|---|
| Reference; fbb5bbe 22.7 (17.0-23.1) | Old | 9.9 (8.6-14.0) | 15.1 (10.8-16.0) | 2.4 (2.4-2.5) | 7.9 (7.7-8.8) |
| | New | 8.2 (4.9-9.0) | 9.9 (6.6-11.7) | 1.7 (1.0-1.9), 14% | 4.7 (3.7-5.3), 59% |
| Coupled; 20.2 (14.3-22.5) | Old | 19.8 (17.5-20.3) | 20.2 (19.8-23.6) | 3.6 (3.2-4.3) | 11.1 (9.3-13.5) |
| | New | 13.3 (11.5-19.6) | 21.5 (15.5-24.5) | 3.8 (3.4-3.9), 20% | 9.4 (9.4-11.4), 67% |
| Short transfers; 22.0 (21.3-22.3) | Old | 24.4 (20.1-24.8) | 25.6 (22.1-26.3) | 2.4 (1.8-2.5) | 11.7 (8.4-13.2) |
| | New | 16.4 (12.7-16.5) | 16.8 (15.5-21.0) | 1.8 (1.7-1.8), 10% | 9.2 (8.8-11.2), 61% |
| Shared fleets; 22.0 (19.3-27.6) | Old | 15.7 (13.5-15.9) | 16.0 (15.7-18.1) | 3.6 (3.6-4.2) | 6.4 (6.3-9.7) |
| | New | 6.0 (5.9-10.2) | 8.0 (7.6-12.9) | 1.8 (1.6-2.9), 22% | 5.1 (3.7-5.6), 59% |
| Serial line; 24.9 (22.1-28.7) | Old | 27.9 (25.6-31.4) | 29.6 (26.2-32.9) | 0.31 (0.31-0.36) | 0.42 (0.35-0.65) |
| | New | 19.3 (16.1-20.0) | 22.3 (14.6-23.2) | 0.30 (0.18-0.34), 0.6% | 0.36 (0.30-0.52), 2% |

Reconvergence was not built. Random draws are indexed by a station's job count, and the parts' IDs differ, so a line that
has lost one job never equals the baseline again.

## The size of a baseline

| Change, reference plant | Effect | Kept |
|---|---|---|
| zstd level -1, hourly checkpoints | 133 MiB | The start |
| Times of inputs as differences | 96 MiB: 51 of checkpoints, 35 of inputs, the rest KPIs | Yes |
| zstd level 1 | 2% smaller, 4% slower | No |
| Inputs transposed into byte columns | Inputs 40% *larger*: matches had spanned several fields | No |
| Checkpoints every 2 h | 69 MiB, but 5-15% more events | After the first 2 h, so that short horizons keep theirs |
| Tiles of at most 8 objects instead of 32 | 12% fewer events in about the same time; 189 MiB | No |
| Inputs compressed 128 at a time | A few MiB larger, but 2 h of raw inputs (64 MiB) no longer accumulate | Yes |

## Tests

Besides the seeds in the repository, 12,000 seeds of the kernel's test, 4,000 random plants and 120
generated ones equaled the sequential engine. Of eleven hand-made mutations, the first 200 seeds found
eight. One needed seed 267, so the test now runs 300. One was equivalent, and we deleted its code. The last
dropped a recorded coupling that the tiling lacks, and got a directed test.
