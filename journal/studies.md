# Sensitivity and goal seeking

A planner asks where a change gains most, and what the least costly value is that meets a target.

## Where the stages run

| Option | Assessment |
|---|---|
| The command and the clients submit what-ifs in a loop | Three implementations, and nothing survives the client |
| A scheduler for single runs with its own records | A second set of rules for failover, shares and cancellation. Not built. |
| Each stage is an ordinary request that replaces the last, as a longer extension does | Chosen. The plan travels in the request, so saved progress has it, and a lost stage is repeated with the same result. |

## Screening

Group screening drops a group whose joint change gains nothing. In a balanced line every group gains, because the stations stop limiting each other, so it was not built.
Dropping single objects needs no such assumption. The finalists are reported only from fresh seeds, since the replications that selected them overstate their gain.

| When an object is dropped | Result |
|---|---|
| Outside the best fifth after 2 replications, and the best 5 after 8 | The first design. It dropped a station that fails in one run of five and gains 300 jobs, for stations that gain 14. |
| Its interval is below another's | Two runs without the failure agree, so their interval is 0 to 0. Not built. |
| The same, with the reference's variance for the replications that it has not run | Dropped that station on 1 seed of 10, on which it gains in none of 30 replications |
| **Its interval plus an allowance is below another's** | Chosen. The allowance is the reference's worst loss against its mean, times the highest probability of an outcome that n runs have not shown. |

The reference's runs come first, and cost as much as one object. A failure that none of them has stays unknown, as it does to brute force.

A search bisects with one value and no baseline in each stage: 7 stages for 120 values. Three values in each stage would halve the stages, but a comparison needs a baseline, which doubles the runs.

## Against brute force

The car plant without sensors and its calendar, 24 h from its start, `cycle_time` times 0.9 at 124 stations, on one node. Brute force has 30 replications of each, in comparisons of three.

| | CPU seconds | The first three, with their gains in jobs |
|---|---|---|
| Brute force | 193 | framing-5 4.2 +/- 2.9, wax-2 2.2 +/- 1.4, polish-2 1.6 +/- 1.4; then respot-a-5 1.6 and booth-c-1 1.2 |
| The first design, seed 1 | 34.8 | booth-c-1 1.5, wax-2 1.4, framing-5 1.3 |
| Seed 1000 | 35.2 | framing-5 1.7, booth-c-1 1.4, respot-b-7 1.0 |
| Seed 2000 | 34.9 | respot-a-5 1.9, booth-c-1 1.1, respot-b-7 1.0 |
| Dropping on evidence, seed 1 | 203 | respot-a-5 1.5, booth-c-1 1.5, wax-2 1.5, then framing-5 1.3; all 124 may be the best |
| The same, with framing-5 20% slower | 60 | framing-5 106.5 +/- 3.6, which alone may be the best. 119 stations are dropped after 2 replications. |

The last two are single runs on a busier machine. The first design took 18% of the CPU time, but seed 2000 dropped framing-5. No station of this balanced
plant gains much more than the noise of 30 replications, so no evidence allows dropping one, and a study now costs as much as brute force.

## The reference plant

With the first design: one node, 1 h, 5 replications, one run of each; the node's peak memory was 573 MiB.

| Study | Runs, of which differential | CPU seconds |
|---|---|---|
| Sensitivity of the stations of one line | 90, 79 | 77 |
| The longest stop of one station | 35, 25 | 47 |
| Sensitivity of a hall of 342 stations | | Not finished after 300 s of wall-clock |
