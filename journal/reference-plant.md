# The generated reference plant

## Problem

The reference plant must be one connected plant of 60,000 objects, with at least 25 million
hand-offs in a shift and at least 3% of them between 80 nodes. A set of independent lines would
parallelize perfectly and prove nothing.

## Design

Ten shops in series each have 300 lines of 20 objects. Each line is supplied by three lines of the
shop before, through transfers of 4 to 6 minutes, as conveyor bridges between halls are. Transfers
carry about 5% of the hand-offs. Objects joined by a delay under a minute are contracted before
METIS runs, so only transfers are cut.

## The margin was too thin

The first partition put 3.02% of a shift's hand-offs between nodes (seed 1). A six-minute run, as
in the test, showed 3.40%, because the start is not the steady state; over 16 seeds it showed 3.28%
to 3.45%. So some seeds would have missed 3% over a shift. METIS had also given each node events for
42 others, and on real machines packets cost more than events. A coupling between adjacent lines
improves both. Six seeds, six minutes each:

| Weight of adjacency | Hand-offs between nodes | Peers of a node | Objects on the fullest node |
|---|---|---|---|
| None | 3.33-3.40% | 39-47 | 781-820 |
| 2 | 3.73-3.99% | 25-30 | 800-860 |
| 5 (chosen) | 4.12-4.36% | 22-25 | 800-821 |
| 20 | 4.65-4.76% | 19-22 | 820-840 |
| 100 | 4.75-4.87% | 19-21 | 800-820 |

With weight 5 a whole shift has 3.82%. The plant and its events are unchanged.

The readings had the same flaw. With 1% of range transitions in the feed, 1.09% of all readings
changed an object's condition or made it send an event, but only 0.98% without transitions on empty
objects. The feed now sends 1.1%, which gives 1.07% by the stricter count.

## Small plants

At real cycle times a plant of 300 objects ships a body every 20 s, too rarely for a demonstration.
The first version ran plants of up to 200 objects 20 times as fast, so that 200 objects had as many
events as 4,000. Times now shrink in steps with the size, by at most ten, which keeps the event rate
of a small plant near that of 2,000 objects.
