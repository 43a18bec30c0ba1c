# Sending a state again after a late refusal

## Problem

A gateway that is cut off for longer than `max_hold` has its backlog refused. If a fault
cleared in that time and the source reports only changes, the twin stays stopped until the
next fault. The first value of an OPC UA subscription has the same defect: its timestamp is
that of the last change, so it is late.

## The shipped writers

The writer keeps each sensor's newest decided reading. If that was refused for its time, the
value is sent again at the current time.

The simple form of this is wrong. While a backlog drains, the next round has readings that are
newer than the refused one but older than the repeat. They are accepted, and the repeat then
overrides them with the old value. So a reading at or before the last repeat is repeated too.

| Time of that second repeat | Result |
|---|---|
| The current time | For a sensor at 150 readings/s, each flush has a reading before the last repeat, so the chain never ends. Found by reasoning; not built. |
| **1 ns after the first repeat** | The old value holds for 1 ns, and the chain ends when the readings pass it. |

`StateResenderTest.LastStoredValueIsTheNewestAfterEveryRound` checks the result for 200 seeds.

Counters are excluded. The order 105, 100, 105 would be a reset and five more parts, and the
next reading carries the total anyway. Events would be invented. Bad quality is repeated for
every kind, since it releases a gate.

## Line protocol

Telegraf only logs a refusal, and picks a node at random for each request, so no node can keep
the writer's state.

| Option | Flaw |
|---|---|
| A Starlark processor in the example configuration | It cannot see refusals. |
| Repeat at the node's current time | A change within the next `max_disorder` is overridden, and nothing corrects it. |
| Repeat only in a request that also has current data | Loses the states of the earlier batches of a backlog. |
| **Repeat 1 ns after the commit point** | Needs a margin if the commit point advances. |

With a margin, the response waits until the commit point has passed it. Every later reading is
then after the repeat, or is late and repeated itself. The wait ends 300 ms past the margin, so
a commit stall at that instant leaves a window of the margin's length.

A sender whose readings of one sensor are out of order across requests would get an old value
stored as current. So the default is on only with `max_disorder`, which already requires
requests in order.

## Second design: the primary decides

Everything above assumed that a sender's requests arrive in order. With one node paused for 7 s,
Telegraf's request `fault=true` timed out there and was repeated elsewhere; `fault=false` followed.
The node resumed, found its line late and repeated it: true, false, true, and the station stayed
down. Neither the sender nor the node that took the request can know what is stored. The sensor's
primary can, so all three implementations (C++ writer, Python writer, line protocol) were replaced
by `ResendPlanner`, and a resend takes no further request.

| Question | Options | Choice |
|---|---|---|
| Where the original time is | A field of `Reading`: 56 instead of 48 bytes for every reading. A table beside the tail: must be recovered, sealed and backed up too. | In the 22 bytes of `Value` that only strings use. No string is ever resent. |
| Whether digests include it | Then a replay of an export would depend on a fifth field. | No |
| Its time | The current time, as the writers did: the source's next readings precede it, and each needs a correction. | 1 ns after the closed time |
| Its sequence | 0 collides with a measurement at that time, and that is no accident: a derived watermark is a round timestamp minus 1 ns. | From 0xff000000 |
| When it is stored | At once: if the epoch then ends, the retry is admitted at its own time and the resend remains. At 60 late readings/s and 20 ms for a round, that is about once in each failover. | When the refusal is final |

One case remains in which an older value is stored after a newer one: a new epoch reopens the time
before a stored resend, or a measurement has exactly its time. The primary then appends the newer
value at the same instant, in the same write, so no query sees the old one. I took the second case
for theory until the bridge's test produced it, with a null 1 ns after the late reading.

The same search stores quality that recovers. Telegraf sends good, bad and good with one timestamp,
and the third was a duplicate of the first. Values with one timestamp can only be ordered by arrival,
so a node that was suspended for over 1.5 s answers line protocol with 503.

## Bad quality that superseded an event

The simulator found a resend of a counter's bad quality after a newer count. That count arrived later, with exactly
the resend's time, or an earlier one that a new epoch had opened again. A state is repeated in that case, but a repeated
event would be another job.

| Option | Flaw |
|---|---|
| Refuse the newer reading | Its source may hold the commit point before it |
| Store the resend only as its time closes, and drop it in recovery | The reply would wait for a watermark that waits for the reply |
| Repeat the event with a mark that the model ignores | A body ID has no room for an original time, and an export shows two jobs |
| **The model and the last readings ignore bad quality that is older than the last good reading** | A replay needs `original_time`. A gate does not record an unchanged polled value, and so is released until the next sample. |
