# The order of events

**Problem.** A committed state must equal a sequential replay, whatever the placement and the arrival
order. The plant is full of ties: links take no time, cycle times are whole seconds, and shift timers
of many objects fall on one instant. Ordering by time alone leaves the result to the schedule.

**Options.** These were compared by reasoning and by reading other engines; only the last was built.

| Tie-break | Why not |
|---|---|
| Arrival order, or a worker's counter | Depends on placement |
| A lifetime send counter per object (Devastator) | One straggler that sends an event shifts all later keys of its object. No re-executed output would match its original, which defeats lazy cancellation. |
| Reversible random values (ROSS) | Needs one value per zero-delay generation. ROSS limits a chain to 20, and a blocked line that restarts can exceed that. |
| Payload bytes (ROOT-Sim) | A zero-delay event may sort before its cause |
| (time, depth, sender, send time, index in that instant) | Chosen |

Depth puts an effect after its cause. The index restarts at each instant, so a straggler changes no key
outside its own instant. The count of sends in the current instant is not part of the object's state:
Time Warp keeps it in the execution record, and the sequential engine beside the state. A snapshot is
taken between instants and does not need it.

Time is integer nanoseconds. In a double, the step at today's Unix time is 238 ns.

**Cost.** The key and the receiver fill half of a 64-byte event. The queue sorts 16-byte entries by time
and reads the events only for ties.

**Limits as state.** Depth is limited to 65,536. That alone does not stop a handler that sends two
zero-delay events for each one, since the events double at each depth; so the sends of one object in
one instant are limited too. Both limits fail the object identically in every engine, rather than abort,
because speculation can create a chain that is later undone.

**Test.** `ChaoticModel` draws delays from {0, 1, 2} ns, so nearly every event is a tie, and hashes its
history into its state. 400 random schedules and 40 threaded runs must give the sequential digest.
A longer run with other seeds also passed: 15,000 schedules, 1,000 threaded runs, and 2,400 schedules on plants.
