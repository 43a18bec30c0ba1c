# The identity of a reading of line protocol

## Problem

A line has a sensor and a time, but no sequence. Each request numbered its values from 0, so a value that returned in a
later request was a duplicate, and another value was a conflict. Resending states by arrival had repaired one case, and
let delayed copies win.

## Options

The last is in use, with [two rules](#two-rules) that replaced the first decision. A variant of the third was [built and measured](#attempts) later.

| Option | Flaw |
|---|---|
| Derive the sequence from the heartbeat, or from a hash of the request | Telegraf's retry has further lines, and perhaps the first heartbeat. A polled value with an unchanged timestamp would be new each time. A retry across an upgrade would be stored twice. |
| Refuse every value that is not the last stored one | Refuses plain use of `precision=s`. |
| Store the request's identity with each reading | Enlarges every reading, log and segment for a rare case. |
| **The primary merges the request's values with the stored ones** | What it knows of earlier requests is lost at a failover. |

## First decision

The longest start of the request's values that repeats the end of the stored ones is a duplicate, and the rest follow.
That needs no memory. It makes each retry of the last request a duplicate, also a longer one, and the last value is always the
sender's last. The request's first line, heartbeats and hash overrule it where they show a copy or a new request.
So do [the sensor's other stored times](bugs/regrouped_retry.md); the rows below have only its newest time.

## Inputs that cannot be told apart

In each row, two senders with different histories make the cluster receive the same bytes in the same order.
A network may delay any request, so arrival times do not separate them. No rule is right for both.

| Received, with one timestamp | First history | Second history | Choice |
|---|---|---|---|
| `1 0`, then `1`; heartbeats absent or equal | The fault returned | `1` was delayed, and its retry had both lines | The first |
| Good, bad, good, bad; the same | The device failed twice | The second bad line is a delayed copy | The first |
| `0 1`, then `0 1`; the same first line and heartbeat | Two pulses | A retry | The second |
| `0 1`, then `0`, after the time is closed | The value returned late | An old retry | The second, unless `max_disorder` and a current watermark show the order |
| `0 1`, then `0 1`; another first line or heartbeat | Two pulses | Overlapping exports, or a regrouped retry | The first at a [rounded time](bugs/rounded_timestamp_drops_values.md), else the second |

The first two choices need no fault, while their alternatives need a request that outlives its timeout and is overtaken.
The last write also wins in InfluxDB. A retry is promised to be a duplicate, which decides the next two. The last is the
rule of the MQTT bridge. `test_gate_follows_each_change_of_quality` requires the first history of row 2, and the known issue
line_protocol_duplicate_restores_bad_quality the second, so both cannot pass.

## The five scripts

Each script expects the history in the third column. A sender with the history in the fourth makes the same requests, byte for byte,
and needs the opposite result. All values have one timestamp, `h1` and `h2` are heartbeats, and `x` is a line of another sensor.

| Script, after `line_protocol_` | Received | Its history | The other history |
|---|---|---|---|
| duplicate_restores_bad_quality | Good; bad; good; bad | The last request is a delayed attempt of the second | The device fails again |
| early_duplicate_restores_state | `1 0 h1`; `1 h1` | The last request is delayed, and the first is its retry | The fault returns in the same second |
| regrouped_retry_counts_twice | `0 1 h1`; `0 1 h2` | The reply is lost, and the retry has a new heartbeat | Two pulses: the control of restart_drops_pulse |
| exact_time_drops_pulse | `0 1 h1`; `0 1 h2`, and `0 1`; `x 0 1` | Two pulses | The reply is lost, and the retry has a new heartbeat, or is sorted by time |
| restart_drops_pulse | `0 1 h1`; a restart; `0 1 h2` | Two pulses | The restart loses the reply, and the retry has a new heartbeat |

The cluster cannot know whether a reply arrived, so no rule is right for all senders. The last two scripts differ from the others in one way:
their other history needs a retry that does not start with its first attempt. Telegraf sends none, so for Telegraf alone they can be fixed.

## Attempts

`tests/support/line_writer_model.py` runs 432 seeded writers against real processes. Each toggles two bits, about five times per timestamp, and flushes
four times per timestamp, which is far denser than a plant. A quarter of the requests fail, and 70% of those are stored nevertheless.
The writers have no `source`, and their timestamps are in the future, so the model covers neither holds nor late readings.

| Prototype | Change |
|---|---|
| Every time is rounded | `may_recur` is always true. It passes exact_time_drops_pulse. |
| Stored identity | The primary sends each sensor's records to the replicas and writes them to disk before their readings, as `GateSources` does. A new epoch loads them. It passes restart_drops_pulse. |
| Longer prefix | A retry must repeat all lines before the first heartbeat, not only the first line. |

The cells are runs with lost / with repeated values, of about 285, with seeds 1 to 3. A run is the values of one sensor and timestamp.
The baseline is 0f12ce4. No build had an error in the 25,944 values with a timestamp of their own.

| Prototype and workload | No retries | Retry adds lines, as Telegraf's | Retry is sorted by sensor | Sorted, with a new heartbeat |
|---|---|---|---|---|
| Every time is rounded; 10 ms, fine heartbeats | 160 / 0 to 0 / 0 | 132 / 0 to 9 / 0 | 135 / 0 to 1 / 30 | 122 / 0 to 0 / 64 |
| Stored identity; 1 s, fine heartbeats, two restarts | 23 / 0 to 0 / 0 | 36 / 0 to 10 / 0 | 45 / 14 to 10 / 20 | 27 / 49 to 0 / 64 |
| Longer prefix; 1 s, rounded heartbeats | 90 / 0 to 4 / 0 | 55 / 0 to 14 / 0 | 59 / 11 to 1 / 59 | 43 / 34 to 1 / 72 |

Each prototype helps Telegraf, and counts pulses twice for other senders: in the last column, 25, 15 and 29 runs that were right became wrong.
So none was kept. The first would also undo [regrouped_retry](bugs/regrouped_retry.md) for nanosecond timestamps. The second adds a message to
each replica and a disk write per sensor to every request, and a stored format; that cost was not measured.

The 9 and 10 losses that remained for Telegraf had another cause, which is [fixed](bugs/longer_retry_drops_pulse.md). With a first version of that fix and all three
prototypes, writers with fine heartbeats whose retries only add lines had no error in 1,703 runs with restarts. So a query parameter
by which a sender promises such retries could enable the prototypes without harming others. It was not built.

## Two rules

The six heuristics needed request hashes, eight records for each sensor and a guess at the sender's precision. They still counted a pulse twice
or lost one, depending on a restart. The table above shows that no rule is right for all senders, so we chose the errors that users can predict:

- **Identity** is sensor, time, value and occurrence index within the request. It needs no memory, so a failover changes nothing.
  The price is that two equal pulses with one timestamp in two requests are one. InfluxDB would keep only a single value.
- **State** follows the last write, as in InfluxDB, unless its heartbeat is older. A duplicate that wins is restored by a resend.

The writer model now computes both rules by itself, and a test compares the cluster with it for 54 profiles.
The first wording of the rules had these gaps, found by working through examples:

| First wording | Counterexample | Rule |
|---|---|---|
| Every value of a request is an occurrence | A polled `1`, and its longer retry `1 1`, would count twice. So would good, bad, good. | A repeat, and an event after bad quality, keep their index. |
| Restore only a sensor's newest value | Stored `0 1`; a request has `0` at that time and `1` later. The second edge is lost. | Every open time is restored, in the step that admits the request, before its watermark counts. |
| Never restore a bit's 1 | `0 1`, retried as `0` and `1`, ends at 0. The next polled 1 counts again. | A resent 1 undoes a resent 0, and counts nothing. |
| Compare with the source's newest heartbeat | Concurrent or anonymous writers would make each other's new values lose. A primary sees no request without readings. | The primary compares heartbeats for each sensor. The receiving node compares those of a named source, which affects only pure duplicates. |
| Count occurrences on the primary | A run of over 8,192 values spans batches. | The receiving node counts, and sends those batches in order. |

At first, only a run with stored readings was restored. So good, bad, good in one request left a gate released; the test had a retry, which hid that.
