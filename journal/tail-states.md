# The states of a tail

## Problem

Each change was a full copy of its object's state: in the history batch, in the tail of each replica, and in the one message of a
recovery. [Ordinary input](bugs/large_state_below_event_rate.md) so took three nodes past 1 GiB with a budget of 512 MiB.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Spill full states | The batch, the network and the log would still carry them. |
| zstd frames of full states | No new format, but listing a frame's times and objects would decompress every state. |
| zstd with the previous state as its prefix | Indexes the prefix for each change, and one batch may have 100,000. |
| The changed words of `HistoryPacker` | Needs the engine's undo log, and a block cannot be read without its predecessors. |
| **Copy ranges in `Changes`, in self-contained chunks** | One encoding for batches, tails, pages and sealed segments. A packed chunk is a frame of the segment, so sealing and recovery only copy it. |

A chunk's boundaries are fixed when it is filled, so a scan or a transfer needs only a chunk index, whatever is revoked or packed meanwhile.
The last 4 MiB stay unpacked, because revoking from a packed chunk decodes and encodes it.

Each batch and each chunk has one full state of every object in it, and a chunk has at most 8 MiB of states. A state of several MiB so gains little.

## The memory account

Charging all changes and events repeated [an earlier mistake](tail-memory.md). The simulator's disks cannot spill, so with a budget of
1 MiB the packed history took 680 KiB. The refusals that followed took one seed of about 6,000 (50005186) past 2 s of lag. Packing
uncommitted chunks too left the size as it was. Changes and events now count only up to the tails' share, two fifths of the budget.
With a nearly full disk, the excess stays in memory uncounted.
