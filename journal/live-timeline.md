# How far the live timeline speculates

**Problem.** Each reading arrives about 100 ms after its timestamp, so in a timeline that runs ahead of
wall-clock every reading is a straggler. The further ahead, the more it can undo, and during a stall
nothing frees the saved states.

**Decision.** The live timeline has a fixed horizon: 1 s past wall-clock, and at most 5 s past the closed
time. Hours ahead are the forecast's job, which forks committed state and never sees a reading. The
adaptive window of what-ifs has nothing to gain while wall-clock and not GVT sets the pace.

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

## A rollback storm in a catch-up

We had overlooked that GVT does set the pace after an outage. Each node then ran up to 10 s past GVT
without the others' events. The generated plants hide this, since few events cross their LPs. In
`examples/car-plant.json` under the checker's random readings, seven nodes kept up with a lag of 0.1 s,
but after a power cut fell further behind for as long as we watched, 180 s.

While more than 1 s is closed and not final, `CatchUpWindow` now limits how far past GVT a node runs. It
halves when an advance of GVT cost more than a threshold of undone events and half of those executed, and
otherwise grows by an eighth. We did not use `OptimismWindow`: it starts at 1 µs and stays near GVT's
advance, which would add waves to every catch-up.

Seven nodes on one four-core machine, that plant, the checker's clients at 2,000 readings/s, all nodes
killed for 12 s. One run each, on separate machines, whose speeds differ.

| Minimum width, threshold | Lag after 3 s | After 6 s | After 18 s | Undone events after 3 s |
|---|---|---|---|---|
| af517d9 | 12.1 s | 12.6 s | 16.8 s | 5.6 million |
| No window | 13.6 s | 14.5 s | 15.2 s | 2.6 million |
| 10 ms, 200 | 0.1 s | 0.1 s | 0.1 s | 0.6 million |
| 30 ms, 200 | 4.2 s | 0.3 s | 0.1 s | 0.4 million |
| 100 ms, 200 | 3.4 s | 0.1 s | 0.0 s | 0.5 million |
| 300 ms, 200 | 4.2 s | 0.0 s | 0.1 s | 0.9 million |
| 10 ms, 1,000 | 3.3 s | 0.1 s | 0.1 s | 0.8 million |
| 30 ms, 1,000 | 1.5 s | 0.1 s | 0.1 s | 0.9 million |
| **100 ms, 1,000** | 0.4 s | 0.0 s | 0.0 s | 1.0 million |
| 30 ms, 3,000 | 0.2 s | 0.0 s | 0.0 s | 2.0 million |

The constants matter little here. We chose 100 ms because a large cluster's waves are slower, and a
catch-up advances by at most one width in each.

The width at first belonged to the epoch, so every new epoch repeated the storm. It now belongs to the node. In a
[bulk step](bulk-catch-up.md) it may grow to 30 minutes.

The window now applies at all times, is the same on all nodes, and has a minimum that follows the duration of a wave:
see [slow_node_lag_grows](bugs/slow_node_lag_grows.md).

## Reads during a hold

**Problem.** While a silent source held the commit point, the limit of 5 s froze every speculative read, and an unrelated station
lacked an acknowledged fault.

| Option | Result |
|---|---|
| Answer 503 | Not built. The dashboard would be blind just when a gateway fails. |
| Simulate only the object for each read | Not built. Without its neighbors, every station is soon blocked or starved. |
| **Let memory, not time, limit the timeline** | Exact, but only up to a sixteenth of `memory_budget`. |
| **Beyond that, simulate the object's LP alone** | It has all readings, and lacks the parts that other LPs send after the commit point. |

`LpProjector` keeps one snapshot for each LP that is read, 2 s behind wall-clock, and no saved states. A call executes at most 20,000 events
and the rest of their instant; the reader's retries continue it. A backlog after a long hold meets a full engine, which
[takes its readings on demand](bugs/overload_exceeds_memory.md#readings-on-demand).

Removing the 5 s was not enough: the catch-up window also ended at 10 s, and now applies only after a rollback storm. The first version also judged
the engine by its horizon, so a read during the re-execution after a deep rollback lacked a reading. `SpeculationTest` covers both paths.
