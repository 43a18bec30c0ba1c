# The feed's watermark allowance

## Problem

A gateway cannot foresee the delay of a reading: 10 ms at the median, 80 ms at
p99.9, up to 1 s. At each flush it promises that nothing older than an *allowance*
will follow. The 80 gateways flush at evenly spaced phases, so the oldest watermark is
always one flush interval old, and the commit lag is 100 ms + allowance + the
cluster's own share. Each millisecond of allowance is a millisecond of the main
number, and the limit is 0.2% refused.

## Measurements

Reference plant and load, five local nodes, `lateness` 0, 12 s for each run, three
rounds in turn, on a busy machine (load average 26), where p99 is mostly noise:

| Allowance | Refused, % | p50 lag, ms |
|---|---|---|
| 30 ms | 0.26, 0.26, 0.30 | 150, 147, 144 |
| 35 ms | 0.198, 0.207, 0.208 | 153, 149, 149 |
| 40 ms | 0.154, 0.167, 0.172 | 157, 153, 154 |
| **45 ms** | 0.120, 0.144, 0.138 | 163, 159, 157 |
| 55 ms | 0.086, 0.096, 0.099 | 173, 168, 167 |

## Decision

45 ms. The first default, 55 ms, was set before a cluster existed. It used half of
the refusal budget, and cost 10 ms.

40 ms passes here, but only because the cluster is slow: a reading that arrives after
its watermark is still admitted until the commit point gets there, so the cluster's
own share acts as extra allowance. The table shows it: within a row, the runs with
less lag refuse more. With a share of zero, the refused fraction is
E[max(0, delay - allowance)] / 100 ms, with each reading counted at most once. By
calculation that is about 0.28% at 40 ms and 0.21% at 45 ms. 45 ms therefore stays
within the limit unless the share falls to about a millisecond.

This is a setting of the client, not a gain of the cluster. To compare with a run
that used 55 ms, give `--allowance 55ms`.

Not used: a gateway that reads the true delays from the generator would refuse
nothing at a lower lag, but no real gateway can.
