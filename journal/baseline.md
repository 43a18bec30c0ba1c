# Baseline

Later versions are measured against commit `36d3502`. It is the
first commit on which the whole main job ran: the reference feed, commit rounds and
what-ifs on a cluster.

All figures are from one virtual machine with 32 AMD EPYC cores, with every node as
a process on loopback and `lateness` 0. Other work ran on it: the load average,
this run included, was 12 to 38. Each cluster figure is a single run, so treat
differences under 30% as noise, and compare by running both commits alternately.

| Figure | Value | Command |
|---|---|---|
| Commit lag, with 20 planners | p50 163 ms, p99 198 ms, max 289 ms | A |
| Own share of that lag | p50 18 ms, p99 53 ms | A |
| Readings refused | 0.128% | A |
| Acknowledgement latency | p50 1.5 ms, p99 14.4 ms, max 125 ms | A |
| One 8 h what-if alone, feed running | median 3.9 s, worst of three 4.1 s | A |
| 8 h what-ifs of 20 planners | p50 21 s, p95 32 s; the queue grew (20 of 31 finished) | A |
| Highest sustained ingest rate, 5 nodes | 300,000 readings/s, at p99 lag 712 ms | B |
| PHOLD, sequential | 16.4, 16.4, 17.5 M events/s | C |
| PHOLD, 8 threads | 60.5, 67.5, 68.8 M events/s | C `--threads 8` |
| PHOLD, 16 threads | 76.9, 85.5, 89.9 M events/s | C `--threads 16` |

```sh
export PYTHONPATH=tests
python3 bench/main_job.py --nodes 16 --duration 90 --solo-what-ifs 3    # A
python3 bench/ingest_rate.py --nodes 5 --skews reference --first-rate 120000 \
    --duration 15 --cluster-options "--forecast-horizon 0s"             # B
twinwarp bench phold --remote 0.5 --json                                # C
```

`verify` agreed after A, over 3.2 million readings. B did not run it.

## What the figures hide

- 145 ms of the lag is the load's own: a 100 ms flush interval and a watermark that
  trails its flush by 45 ms. A run of an earlier commit, with a 55 ms allowance,
  8 nodes and no what-ifs, had p99 180 ms and refused 0.089%. The allowance is a
  client setting, so a comparison must keep it equal.
- The nodes of B were not limited to one core each.
- Past its limit, ingest collapses instead of levelling off. At 330,000 readings/s
  acknowledgements took 12 s at p99, the sources exceeded `max_hold`, and 27% of
  the readings were refused. At 360,000, tried just before, only 0.9% were: near
  the limit, one hiccup decides.
- Sixteen nodes with one what-if thread each cannot serve 20 planners, so that wait
  grows with the length of the run.
