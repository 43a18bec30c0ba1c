# When a hold ends

## Problem

Tests with real processes made correct sources lose their holds or readings in five ways.

| Case | Effect | Cause |
|---|---|---|
| One late reading while the engine is 20 s behind | 186 timely readings refused | The reply waits for the commit, and the source for the reply. The coordinator saw silence. |
| Telegraf with two of three nodes down | `too_late` | Its lag varies between 0 and 8 s. The rule demanded that it shrink. |
| `max_disorder` 800 ms, heartbeats, then readings 700 ms old | Five nulls in history | The derived watermark fell, and advanced in real time, like a clock that stepped back. |
| A heartbeat waits 5 s in a paused node | `too_late` | It counted at the time of processing. |
| All clocks step by 120 s | Readings refused, status healthy | A derived watermark is capped by the cluster's time, so it could not confirm the step. |

The coordinator had one number for each source, and inferred from it the source's progress, its clock
and whether it was trying. A `SourceReport` now has one field for each.

## Waiting

| Option | Flaw |
|---|---|
| Extend all holds while the cluster is slow (the earlier rule for memory) | Misses the withheld reply, and lets a dead source hold for as long as the load lasts |
| Each request reports its duration when it ends | With `max_hold` 2 s, the hold ends during a request of 2.8 s |
| A slow request restarts `max_hold` | A source with a stuck watermark and one slow request in 10 s stops the plant for good |
| **An undecided request reports every 100 ms, and the source's timeout pauses** | Requests under 100 ms earn nothing |

That gap is closed by excusing lag, but not silence, while the flow controller has a limit. The feed
needs that too: its gateways share one buffer, so one that never waits falls behind with the others.

## Frequent epochs

A fault run changed a setting every 7 s, and the commit point stood for 180 s, until the run gave up. A
source had ended but still held, and each epoch gave it `max_hold` afresh. A rolling restart would do the same.

| Option | Flaw |
|---|---|
| An epoch only pauses the timeout | A source that returns from a long silence during a failover has no time left to find a node |
| Each epoch grants at least 3 s | Epochs that are less than 3 s apart still stop the plant |
| **The first epoch in a silence restarts the timeout, and later ones pause it** | A new coordinator, or an interruption of 3 s, still restarts it |

The 3 s also keep a former coordinator from judging by a silence that it saw before another's tenure.

## The age of a request

| Option | Flaw |
|---|---|
| The socket's receive time | A suspended machine's kernel is suspended too, and the simulator has no sockets |
| A heartbeat vouches only for the time of the previous one | Doubles the lag, and two delayed heartbeats vouch for each other |
| No watermark for a second after a suspension | A machine with a CPU quota is suspended for 100 ms routinely |
| **Date it at the start of the suspension, for as long again, up to 1 s** | Does not see a delay in the network |

A heartbeat without a timestamp cannot be made safe against the network. Explicit watermarks and
Telegraf's heartbeat line have no such limit.

## Status and gates

Lost sources are in the register, at most 1,000, since each write sends the whole list. The lowest
watermark is now kept in an ordered set; it was a scan at each report. 10,000 names that each send one
request cost the coordinator 23 s of CPU time in 35 s, and end no epoch.

Closing them at once did end it. Registrations reach the coordinator in batches, but closes arrive one by
one, and each copied all names twice. The register's sorted list is now edited in place. Five local nodes,
10,000 `DELETE` requests on 2,500 connections, three alternating runs:

| | Duration | Responses with 503 | New epochs |
|---|---|---|---|
| Copy all names | 7.0, 5.6, 6.2 s | 2,330, 112, 1,633 | 3, 2, 2 |
| Edit in place | 1.5, 1.5, 1.7 s | 0 | 0 |

The guess that this also dominates registration was wrong: 21.3 s of CPU time became 19.6 s, in one run
each. A feed that starts 10,000 gateways at once still takes the lag to 3.2-3.4 s, with no single hot function.

A lost hold is logged for the gates of its source, and only the primary's memory knew those. The
register is too small for them, and a source name beside each reading in the log would cost every
reading. So the primary sends changes to the replicas before their readings, each stores them, and every node
repeats what it knows at each epoch. Sending them within 250 ms [was too late](bugs/crash_loses_gate_binding.md).

## A closed source that held again

When 1,000 gateways closed, fifteen sources held until `max_hold`, some of them after a successful `DELETE`. Each
close made every node forget which sources hold. All requests then waited for a registration, were hedged, and the
losing copy registered its source after the close.

| Option | Flaw |
|---|---|
| Refuse registrations for some seconds after a close | A gateway that restarts at once is acknowledged without a hold, or waits |
| Ignore watermarks up to the last one before the close | The same, for a gateway that restarts with a larger allowance |
| Compare the request's arrival with the close, in cluster time | A node's clock trails the coordinator's by the delay of a wave |
| Ignore a request whose connection is closed | A proxy keeps it open, and the simulator has no sockets |
| **Ignore a request that arrived before its node learned of the close, or that repeats a recent watermark exactly** | A new coordinator knows neither. A repeat is current for only 2 s. |

The first half is exact, because the response to `DELETE` waits until every node of the epoch has learned of it.

Waves now name the released sources, so the others stay registered. That exposed another fault: a node compared only
the number of releases, and a new coordinator can reuse a number whose write was lost. A node that has missed an epoch
now forgets all holders.

## Gateways that start together

A feed's gateways all registered at once, and the first ones held the commit point at their first watermark until the last had registered.
With flushes of 1 s, the lag reached 2.36 s on 80 machines. The feed now staggers the registrations and sends heartbeats meanwhile
(9a5984d). On five machines the highest lag was then 1.69 s, in one run. This changes the feed, not the cluster: other gateways that
register and then stay silent still hold the commit point.
