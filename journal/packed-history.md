# Delta-encoding states without the model

## Problem

A [catch-up](bulk-catch-up.md) of 60 hours on the reference plant records a billion entries: 3,618 state changes and 1,010
events for each second. A changed state has 418 bytes on average, so the raw history is 340 GB. The network of the
test machines carries 53 MB/s with a whole core. The encoding must also be readable by a release that lacks today's handler.

## What a change looks like

We printed the changed 64-bit words of one LP. A change has 8.9 of them, and nearly all follow from something that the
decoder already knows.

| Word | Opcode |
|---|---|
| `updated_at`, a slot's arrival time | The time of the entry. The first such word defines the elapsed time. |
| The work clock, an activity's total, the time to failure | Plus or minus the elapsed time |
| The time-weighted count of parts | Plus a small multiple of the elapsed microseconds |
| Counters, credits, ring positions, stages | A small increase of each half, or one byte |
| A cleared slot, a cancelled timer | Zero, or the maximum |
| A part that a neighbor has just lost, and records that move within a state | A copy from the last 256 overwritten words, and runs of those |
| A timer, a job's end, the previous object | The time, the object's clock or zero, plus one of the object's last eight operands |
| A random cycle time | A literal, which the timer and the job's end then find among those operands |

None of these names a field, so another model only compresses worse. `ChaoticModel`, with random bytes and odd sizes, tests that.
The offsets and opcodes of an entry form its *template*. Templates repeat, so an entry stores only a number.

## Result

Eight LPs of the reference plant, 30 minutes each, in one block: 164,026 entries.

| Stream | Bytes for each entry |
|---|---|
| Literals | 1.38 |
| New templates | 1.00 |
| Template numbers | 0.95 |
| Objects | 0.43 |
| Arguments | 0.36 |
| Distances | 0.20 |
| All | 4.33 |

That is 1.3% of the raw size. We did not measure the opcodes one by one. Templates are learned again in each block, so
longer blocks would save up to a byte. A query decodes a block from its start, at 140 ns an entry on a busy server, so a
span ends after about 32,768 entries and readings.

Entries are in time order within an LP. In object order, which the engine's export has, each would need its own time,
about 4 bytes. In time order a hand-off's entries share one, and that is usually the due time of an event that was already coded.

## Not built

| Design | Why not |
|---|---|
| Store only checkpoints and the events between LPs, and run the model for a query | Perhaps a quarter of the bytes. But the next release could not answer, so an upgrade or a backup would have to wait until three replicas had each simulated the gap again. |
| XOR with the previous state, then zstd | Four or five words of each change differ by a nanosecond count, which has about 4.5 bytes of entropy each time. |
| Let the model describe its fields | Each release would keep every earlier description. |
