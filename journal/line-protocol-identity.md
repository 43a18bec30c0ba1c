# The identity of a reading of line protocol

## Problem

A line has a sensor and a time, but no sequence. Each request numbered its values from 0, so a value that returned in a
later request was a duplicate, and another value was a conflict. Resending states by arrival had repaired one case, and
let delayed copies win.

## Options

Only the last was built.

| Option | Flaw |
|---|---|
| Derive the sequence from the heartbeat, or from a hash of the request | Telegraf's retry has further lines, and perhaps the first heartbeat. A polled value with an unchanged timestamp would be new each time. A retry across an upgrade would be stored twice. |
| Refuse every value that is not the last stored one | Refuses plain use of `precision=s`. |
| Store the request's identity with each reading | Enlarges every reading, log and segment for a rare case. |
| **The primary merges the request's values with the stored ones** | What it knows of earlier requests is lost at a failover. |

## Decision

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
