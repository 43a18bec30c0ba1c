# Lazy or aggressive cancellation

**Problem.** An undone event has already sent its outputs. Cancelling them at once (aggressive) spreads
the rollback to other objects and nodes even if re-execution will send the same again. Waiting (lazy)
lets wrong events run longer. Workloads and method: [kernel-measurements](kernel-measurements.md).

| Workload | Mode | Seconds | Events undone | Anti-messages between workers |
|---|---|---|---|---|
| Live | lazy | 0.62 (0.57-0.66) | 18,000 | 193 |
| | aggressive | 0.64 (0.57-0.71) | 22,000 | 606 |
| Live, 60 s ahead | lazy | 2.36 (2.09-2.43) | 158,000 | 1,551 |
| | aggressive | 2.53 (2.42-2.88) | 255,000 | 3,252 |
| 16 threads, fixed window of 900 s | lazy | 0.37 (0.36-0.40) | 218,000 | 1,600 |
| | aggressive | 0.40 (0.39-0.44) | 368,000 | 33,000 |
| Cut lines | lazy | 0.20 (0.19-0.22) | 110,000 | 0-12 |
| | aggressive | 0.20 (0.19-0.21) | 138,000 | 2,300 |
| PHOLD | lazy | 0.154 (0.150-0.173) | 285,000 | 130,000 |
| | aggressive | 0.153 (0.147-0.156) | 314,000 | 148,000 |

**Decision: lazy.** It is never measurably slower, and on the plant it sends from a half to under a
hundredth of the anti-messages, which on a cluster are packets. On one machine the time hardly differs,
since rollbacks are a few percent of the work in either mode. PHOLD, in which a straggler shifts every
later draw of its object, was expected to favor aggressive cancellation and did not. The switch stays:
the rollback-storm benchmark uses it.

## Held outputs

The outputs of an undone event are attached to that event when it returns to the queue, not to its
object. They are settled in one of two ways: the event executes again, and outputs that it does not repeat
are cancelled; or an anti-message cancels the event, and all of them are cancelled on the spot.

So the cause of a held output is always an uncancelled queued event. GVT needs no separate account of
held outputs, and no window or budget can leave one waiting on an idle object. The price is that an output
matches only its own cause's: if another event now sends the same thing, it is cancelled and sent again.

## What an anti-message names

After a rollback, an output and its replacement can have the same key and different payloads, and both can
be in flight. An anti-message therefore names (sender, serial), and a worker never reuses a serial.

A cancelled event is marked, and dropped when it reaches the front, because the wheel cannot delete. Timers
hours ahead would then pile up, so the queue is rebuilt when half of it is cancelled
(`CancelledFutureEventsDoNotAccumulate`: about 125,000 cancelled events, under 500 kB left).

## A wrong event that outruns its anti-message

Handling a batch's anti-messages before its events was thought to be enough. The fault simulator showed otherwise (seed
1363 of that version): a wrong zero-delay chain circled a rework loop across nodes, with its anti-messages one lap behind
in the same batches, until the depth limit of 65,536. Commit stalled for minutes. A received event of depth 128 or more
now waits for the next GVT report, so the anti-messages catch up. A correct chain that deep pays one wave for each hop
between workers. That proved too costly: see [slow_node_lag_grows](bugs/slow_node_lag_grows.md).

## Each rule has a test that fails without it

Each rule was removed in turn. The random schedules of `time_warp_equivalence_test.cc` failed each time, and so did:

| Rule removed | Test in `time_warp_engine_test.cc` |
|---|---|
| Cancel held outputs with their cause | `CancellingCauseCancelsHeldOutputsWithoutExecution` |
| Name a serial, not the key | `AntiMessageUndoesOriginalAndSparesReplacement` |
| Count messages in GVT at their send time | `GvtCountsMessageInFlightAtItsSendTime` |

The first directed test of the second rule passed without the rule: of two events with one identity, the queue happened to
drop the right one. The test named here has three replacements.
