# How far the live timeline speculates

**Problem.** Each reading arrives about 100 ms after its timestamp, so in a timeline that runs ahead of
wall-clock every reading is a straggler. The further ahead, the more it can undo, and during a stall
nothing frees the saved states.

**Decision.** The live timeline has a fixed horizon: 1 s past wall-clock, and at most 5 s past the closed
time. Hours ahead are the forecast's job, which forks committed state and never sees a reading. The
adaptive window of what-ifs has nothing to gain here, since wall-clock and not GVT sets the pace.

A reading beyond the horizon stays in the replica's tail and enters the engine when the horizon passes
it. The engine's memory is so independent of the length of a stall. In a ten-minute stall of three
control nodes, at 30,000 readings/s on 8 nodes, the largest node peaked at 428 MiB, tails included.

On 80 machines under the reference load, one node undid 60 of 66,753 executed events. Two things keep
that low: rollback is per object, and a reading that changes no state undoes nothing.

The horizon moves in steps of 100 ms, so that speculative events to other nodes leave in few packets.

`unbounded_optimism` removes these limits (a minute ahead, aggressive cancellation, no relief of slow
nodes). It exists only so that `bench/` can show the rollback storm that they prevent.

**A trap at the memory budget.** At first, closing 5 s of a backlog put all of its readings into the
engine's queue at once. With a small budget the queue left no room for saved states, so only the event
at GVT could run: one instant per commit round. The simulator found it (seed 59 of that version: 8 s
committed in 84 s). The horizon now advances one step at a time, only when the engine has run out of
events, and GVT reports are capped at it.
