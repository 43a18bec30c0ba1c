# What the fixes of version 4 cost

Each file in [bugs/](bugs) names the round trips, state and availability that its fix costs. Most were
not timed alone. This is their sum on the main job: 37eeff9 against 81adfe2, alternately, on an idle server with 32 AMD EPYC
cores. 81adfe2 has the fixes to the protocol, storage, holds, tracking and estimates, but not those to KPIs, files and body queries.

```sh
PYTHONPATH=tests:python python3 bench/main_job.py --nodes 24 --pin --objects 60000 --lps 400 \
  --rate 30000 --duration 25 --warm-up 8 --planners 20 --solo-what-ifs 1
```

| Three runs | 37eeff9 | 81adfe2 |
|---|---|---|
| Commit lag p99, ms | 171, 174, 171 | 171, 173, 171 |
| Acknowledgement p99, ms | 4.9, 8.0, 7.6 | 4.2, 7.1, 7.0 |
| Refused, of about 1,060,000 readings | 1,559, 1,494, 1,472 | 1,604, 1,533, 1,520 |
| Median wait for an 8 h what-if, s | 1.76, 1.91, 1.85 | 1.86, 1.86, 1.86 |
| Largest node at the end, MiB | 261, 257, 259 | 259, 255, 252 |
| Storage growth of a node, kB/s | 242, 242, 250 | 214, 218, 223 |
| CPU time of the whole run, s | 423, 427, 435 | 427, 434, 433 |

The ranges overlap in every row but storage, where states are now deltas. Every run passed `verify`. Failover time,
overload and the large plant were not measured.
