# Copy, periodic or incremental state saving

**Problem.** Model authors write no rollback code, so the kernel must be able to restore any uncommitted
state. The commit also needs the state after each *instant* for history, and speculative reads need it at
any time. A plant object's state averages 300 bytes, but a buffer may hold 100,000 slots of 48 bytes.
Workloads and method: [kernel-measurements](kernel-measurements.md).

| Seconds | Small worker | 16 threads | Cut lines | Live |
|---|---|---|---|---|
| None (sequential engine) | 1.00 (0.96-1.63) | | | |
| Incremental | 1.32 (1.29-1.80) | 0.36 (0.35-0.41) | 0.20 (0.19-0.22) | 0.62 (0.57-0.66) |
| Copy at an event's first write | 1.37 (1.34-1.42) | 0.35 (0.33-0.37) | 0.21 (0.20-0.24) | 0.63 (0.58-0.71) |
| Checkpoint every 4 events | 1.57 (1.53-1.63) | 0.66 (0.60-0.69) | 0.40 (0.38-0.42) | 0.95 (0.89-1.06) |
| Checkpoint every 16 events | 1.46 (1.34-1.65) | 0.64 (0.61-0.66) | 0.42 (0.39-0.43) | 1.00 (0.96-1.02) |

**Periodic saving lost, although it copies the fewest bytes.** Coasting forward needs each object's
checkpoint and later events even after they are committed, so they cannot stay in a log that is freed by
time. The variant keeps them in vectors for each object, which adds scattered memory accesses to every
event; a write to the log is sequential. It also runs handlers again for each commit with history. A more
careful layout would narrow the gap, but the most that it could win is part of Time Warp's 32% overhead.

**Copy and incremental tie** on the reference plant. A clear win for incremental had been expected, but
nearly every event rewrites the 120-byte core, its link states and a slot or two, which is most of a
typical state.

**Decision: incremental.** Its cost does not depend on the size of the state, so one large buffer in a
user's plant cannot slow a run by orders of magnitude. Copy would have needed the same `modify_state` call
anyway, to recognize an event without effect.

## The log

A record holds the event, the link to the object's previous record, the overwritten bytes and the outputs.
Records of all objects are appended to 8 KiB chunks. Fossil collection frees each chunk whose latest record
is committed, and visits no record or object. A link into a freed chunk is never followed, because it
carries its record's time, which is tested first.

Prefetching the log ahead of the write position was tried and gave nothing; see
[kernel-roofline](kernel-roofline.md).

## Writes that bypass the log

The weakness of incremental saving is a write through a cast or a stale reference. `verifies_rollback`
executes and undoes each event twice before the real execution, and compares states and outputs. The plant
passes it in live and forecast mode, and a test shows that it catches a `const_cast`.
