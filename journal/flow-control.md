# Flow control for readings

## Problem

Five one-core machines carried 150,000 readings/s. At 200,000, commit stopped for 61 s through about
50 epochs. After a 25 s outage, memory waited for commit, commit for a watermark, and the watermark
for memory; 40 sources lost their holds.

Nothing bounded the work in progress. 80 writers with rounds of 16,000 readings put 8 s of work in front
of a 2.8 s timeout, hedged it, and delayed the heartbeats with it.

## Design

| Part | Why there |
|---|---|
| The queue is at the primary | In front of the HTTP handler, every node would have its own order for one primary, and the simulator would not run it. Parsing is 3% of a reading's cost. |
| A window of 8,192 readings that are not durable | It follows the slowest of three replicas without a rate estimate. An idle primary admits within the call. |
| One horizon for all nodes | Otherwise a light primary runs ahead, and spends the busiest node's time and memory on copies that cannot commit. |
| The limiting source is always admitted | A watermark over the decided prefix is not enough: a gateway may send its watermark in a later request. Since waiting no longer ends a hold, that deadlock would be permanent. |
| Only holders wait for the horizon | The commit point waits for a delayed writer without a hold. With a horizon for them too, clients that never retry would keep everything refused. |
| A refusal by headers still reads the body | Otherwise the connection must close, and each retry costs a TLS handshake. |

## The size of the window

Five local nodes on one core each, which sustain 1,000,000 readings/s; 2,000,000 offered; single runs.

| Window beyond the lowest watermark | Committed readings/s |
|---|---|
| Its advance in the last second | 1,300,000 for 12 s, then about 200,000, with idle nodes |
| Three times the recent peak of that | 1,500,000 throughout |

I expected a tight window to cost little. But a refused source sleeps for 1 s. If the lowest watermark
reaches it sooner, everything stalls, the window shrinks, and more sources are refused. The window must
hold more work than `Retry-After` lasts, and must not follow a stall. It is now twice the peak, and waits
for a simulation that is 250 ms behind: with 2 s, 5 s of readings were uncommitted at times.

## Relief made it worse

On five machines at 900,000 readings/s, the rule that moves a slow node's LPs took the busiest node for
slow, and the others for idle, because they waited for it. Two reliefs cut the committed rate from 470,000
to 78,000, and it stayed under 280,000 for a minute. Under a flow limit, only a node without CPU time is
now relieved, and a write may take four times as long. I made both changes at once, and the log does not
tell which of the two rules had fired.

## Memory

Admission cannot bound the tails: committed readings stay for up to 30 s of simulated time, at the
*offered* rate. Refusing readings only stops the commit that would free them.

| Tails, five machines | Offered | Tails | Process |
|---|---|---|---|
| Arrays of readings | 2,000,000/s | 1,200 MB, on four nodes | 1,700 MB |
| Committed chunks packed, and unpacked by a read | 2,500,000/s | 350 MB | 1,500 MB |

The probable cause of the second result: the forecast's fork reads every tail faster than the chunks are
packed again. A read now only fills a cache, which is dropped at 8 MiB. Shorter segments under load would
remove the rest, but boundaries follow from arithmetic on every node.

## Results

`bench/overload.py --capacity 300000` on five one-core machines with TLS and the reference plant. The
capacity is what `bench/ingest_rate.py` sustained there, with relief disabled. Each row is 2 minutes of load.
No run lost a hold or refused a reading. An idle node takes about 200 MiB, and the budget is 512 MiB.

| Run | Multiple | Committed readings/s | Worst 10 s | Draining | Epochs | Peak memory |
|---|---|---|---|---|---|---|
| 1, before the change to relief | 1.5 | 411,000 | 337,000 | | 1 | 522 MiB |
| 2 | 3 | 440,000 | 404,000 | 369,000 | 1 | 656 MiB |
| 3 | 10 | 450,000 | 362,000 | 431,000 | 1 | 886 MiB |
| 3, continued | 3 | 398,000 | 233,000 | 398,000 | 1 | 946 MiB |
| 3, continued | 1.5 | 266,000 | 68,000 | 248,000 | 5 | 1,009 MiB |
| 4, at a50ec49 | 1.5 | 248,000 | 211,000 | 229,000 | 1 | 644 MiB |
| 4, continued | 3 | 250,000 | 168,000 | 262,000 | 1 | 725 MiB |

At the end of run 3 the weakest machine was relieved, and evicted when it took its LPs back. The machines
seem to have become slower from then on: after run 4, the program of run 1 committed 254,000 readings/s
over 40 s, in four epochs. I did not measure the capacity again.

Memory exceeds the budget at 10 times the capacity. After 10 minutes without any node, five local nodes
caught up with the reference feed in 49 s and 426 MiB.
