# Catching up in bulk steps

## Problem

After 60 hours of downtime, five one-core nodes should be current within 5 minutes, which is 720 times real time. They ran at
44 times on a busy server, and at 14 (12-17 in eight runs of d49a1b0) on the test machines. The profile showed zstd, copies and allocations: every state change was exported, encoded, sent,
decoded by each replica, logged, and compressed again when its segment was sealed.

## Roofline

Without readings, the live reference plant executes 4,480 events for each second, 970 million in the gap. Five cores have
1.5 µs for each event.

| Cost on the test machines | For each event |
|---|---|
| The sequential engine and the handler | 0.2 to 0.3 µs |
| A byte of history: two copies sent at 13 ns on each end, and six writes at 17 ns, to three logs and three segments | 0.15 µs |
| Raw history, 350 bytes | 54 µs |
| [Packed history](packed-history.md), 4.3 bytes | 0.7 µs |

Only packed history fits, and it leaves about 0.5 µs for state saving, encoding and checkpoints.

## Design

[Commit](../docs/internals/commit.md#catching-up) describes it.

| Question | Choice | Not built |
|---|---|---|
| How does history reach the replicas? | Spans use the existing log and acknowledgements, so recovery needs no new case | Copying sealed files saves the log's write, but needs a second rule for what is durable |
| Where are the checkpoints? | One for each span, which covers many segments. Segment boundaries are unchanged. | Longer segments would change retention, repair and backups |
| Is state saved? | Yes. Only the journal of changed words is new. | Conservative execution has no lookahead on the coupled plant |
| When is a step committed? | Only at its end, so that no replica decodes a span to split it | |

## Steps

Five one-core machines, single runs. They differ in speed by a factor of 2 to 3 and change from minute to minute, so only large
differences mean anything. [Performance](../docs/performance.md#catching-up) has the current figures.

| Change | Times real time | Finding |
|---|---|---|
| Spans, a journal of whole states, steps of 2.5 s | 165 to 200 | 5.5 µs for an event on the slowest node: zstd of checkpoints 19%, disk 18%, network 13%, journal 12%, engine 11%, packing 9% |
| Only changed words in the journal, steps of 8 s | 280, and 190 when the hosts were busier | The slowest node was saturated while three were half idle |
| Faster replicas become the primaries | 200 to 245 on the busier hosts | All nodes were busy. A fifth of the events were rolled back. |

Each step also cost more than 1 s of a node, which decoded the part of the step after its last segment boundary. That part now
stays packed.

On one node with a fifth of the plant, recording takes 44% of the time, and the engine and handler 36%. Two attempts there gained
nothing beyond the noise, and were removed:

| Variant | Two runs |
|---|---|
| Unchanged; 724 when the host was quieter | 342, 339 |
| Cache blocking: a few LPs at a time run far ahead | 359, 320 |
| Transparent huge pages | 422, 353 |

More machines help little. On 79, the median node used a fifth of its core, and four sampled nodes undid 24 to 43% of their
events. We suspect that the chains of rollbacks between nodes set the speed, but have not traced it.

## Bugs

| Found by | Bug |
|---|---|
| The simulator's downtime phase | A fence no longer sealed committed spans, after an unrelated change had removed sealing from it |
| Seed 9300143 | Version switches can lengthen a segment beyond a whole step, so the step had no boundary to cut at. Such a segment now gets no bulk step. |

## Limits

- A late reading within a closed step is refused only once the step is committed. Until then it gets 503.
- A backup expands spans to ordinary segments.
- The model checker's specification has no spans, and the simulator's catch-ups are too short to move primaries.
