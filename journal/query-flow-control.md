# Flow control for queries

## Problem

After 100 clients had polled summaries for 20 s and left, a failover took 112 s: their work stayed
queued, and each timeout had queued it again on another replica. Three clients that polled one hot
object got a healthy node relieved, because one task restored the whole segment of its LP.

## Short tasks

| Option | Verdict |
|---|---|
| Evaluate on another thread | Not built. The tail changes, so it would still be copied in steps; on one core the thread competes for the same CPU; and the simulator would not run that code. |
| Scan in steps of 4,096 entries or one frame, into a visitor | Built. A reader also names the entries that it needs, so maps and KPIs skip all readings, and exports all changes. |

The first scan kept an index into the tail's changes between steps. That became wrong once history
was written ahead of its commit: revoking a tentative entry moves committed ones past the index. A
scan now never pauses after an entry that is later than the query's time.

## Where to refuse

| Option | Verdict |
|---|---|
| Only a limit on each root | 8 queries on each of 80 roots are no limit for a replica. |
| A replica drops a query that has waited too long | Not built. Each node would drop other queries, after the rest had done their part. |
| A replica with a backlog refuses on arrival, and the root cancels everywhere | Built. The cancellation arrives before the equally busy nodes begin. The root then starts no query for 500 ms, because even a refused one costs packets on every node. |

Only a request's first query can be refused, so a KPI series or an export is not abandoned halfway.
All nodes order queries by the root's commit point, and so work on the same one.

## How much time

`bench/query_flood.py`: the reference plant and feed on five one-core machines with TLS, and 200
clients that ignore `Retry-After` and connect at once. Single runs of 12 to 20 s for each cell; the
machines differ in speed. Commit lag p50 / p99 in ms:

| Design | No queries | Summaries | Exports |
|---|---|---|---|
| Fixed share of 30%, bursts of 200 ms (998bd53, measured before the one-wave commit) | 203 / 255 | 303 / 924; 2.8 answers/s | 5,537 / 8,761, and several epochs; 11.7 MiB/s |
| Fixed 15% | 188 / 246 | 202 / 872; 2.3/s | 229 / 770, and a new epoch; 8.8 MiB/s |
| Fixed 5% | 182 / 229 | 194 / 926; 0.9/s | 205 / 739; 3.5 MiB/s |
| Adaptive 10-80%, bursts of 40 ms, an export's lines charged, refusals after 2 s | 172 / 197 | 177 / 470; 1.5/s | 178 / 663; 3.5 MiB/s |

I had guessed that 30% was modest. But the feed alone keeps the busier of these machines 70-80% busy,
partly with its packets. No fixed share suits both them and an idle server. Their ticks
are late by 0.2-0.3 ms on average at 50% idle time, 0.5-0.8 ms at 20-30%, and over 2 ms below 10%. That
signal needs no system call and includes packets, workers and suspensions, so the share now holds it at 0.5 ms.

The second wrong guess was that the share would determine p99. It determines p50. The spike is at
the start of a flood. Shorter bursts reduced it, at the price that one summary takes about 0.5 s on a
node at the least share. The four changes of the last row were measured only together.

## Results on five machines

The target is a rise of p99 by at most 25%. Two runs of the adaptive design, the second with
`--ramp 5`, in which the clients connect over 5 s:

| Clients | At once: lag | Goodput | Over 5 s: lag | Goodput |
|---|---|---|---|---|
| None | 172 / 197 | | 197 / 246 | |
| 20, summaries | 179 / 223 | 1.8/s | | |
| 200, summaries | 177 / 470 | 1.5/s | 210 / 351; 213 / 330 | 0.7/s; 0.6/s |
| 200, five whole-plant routes | 180 / 1,015 | 1.1/s | 210 / 298 | 0.6/s |
| 200, exports | 178 / 663 | 3.5 MiB/s | 206 / 309 | 3.4 MiB/s |
| 3, one hot object | 180 / 334 | 350/s | 211 / 338 | 200/s |
| 200, objects at 2,000/s | 248 / 417 | 1,961/s | | |

No flood ended an epoch or changed an answer, and no node's peak memory exceeded 442 MiB with its
plant model. The target is missed for p99. With a gradual start the rise is 21-42%, so most of the
spike comes with 40 simultaneous connections to each node; I did not profile their TLS handshakes
apart from their first queries. Pacing `accept` was not built, because gateways reconnect in the same
way after a failure. `longest_task_seconds` was 9-13 ms, once 29 ms. It covers all tasks.

I timed the steps themselves on a busy server with `--hot-sensors 1`, which puts 7,500 readings/s on
one sensor. Of 410,000 steps, 540 took more than 1 ms of CPU time, and three more than 5 ms, at most
9 ms. A speculative read still scans its LP's readings in one step.

## Results on 80 machines

One run, with phases of 20 s and clients that connect at once. The feed had 0.12% refused.

| Clients | Lag | Goodput |
|---|---|---|
| None | 172 / 197; 170 / 191 | |
| 200, summaries | 191 / 290; 184 / 279 | 11.6/s; 28.6/s |
| 200, five whole-plant routes | 184 / 278 | 10.8/s |
| 200, exports | 191 / 340 | 19 MiB/s |
| 3, one hot object | 176 / 217 | 415/s |
| 200, objects at 2,000/s | 172 / 206 | 2,002/s |

The 16 sampled nodes used at most 276 MiB, and their longest task took 6.3 ms. There were 270 refusals a
second, and each that a replica makes costs packets on all nodes. Since acb7a10 the root's delay therefore
doubles, up to 4 s. Its gain on 80 machines is not measured.

## Failover

On 80 machines, killing a node stalled commit for 185 ms without queries and 201 ms under the flood of
summaries. On five, the next epoch was active after 0.73 and 0.59 s without it, and 1.53 and 1.49 s with
it. Since acb7a10, whole-plant queries pause for up to 1 s while a node is between epochs.
The same test then gave 0.78 and 0.74 s without the flood, and 0.81 and 0.80 s with it.

## One query and a flood need different shares

With one share for both, a lone summary at a past time took 780 ms on five machines that were mostly idle. A few queries end sooner
with more time, whereas a flood only gets more answers. So a few get up to 95% of a node that is not saturated, and a flood 5 to 20%.
That summary then took 108 ms.

The remaining spike was in the first second, when 200 clients connect. Pacing their TLS handshakes to a third of the thread's time
(3d79d54) was not enough: the p99 was 643 and 810 ms against 216 without clients. These clients begin with a P-384 key, which takes the
server eight times as long as X25519. It now asks for X25519 if the client supports it (e1d0fd3). Summaries then had 232 ms against 284,
and exports 400 ms, still from their first second. Each figure is one run.
Killing one of the five nodes stalled commit for 714 ms without the flood and 641 ms with it.

On 80 machines, 2,000 object reads seemed not to finish after a flood's script was terminated. The nodes' counters showed that none had
been sent. The harness waited for a new source name, and the killed feed's sources, with the same names, still held.
