# Handing a part from one object to the next

## Problem

Stations block after service and links take no time, but an object can read only its own
state. Each part must be in exactly one state or one event at every instant, and a reading
that merely confirms the model must stop at its object.

## Design: credits

A receiver grants a credit for each free slot, and a part crosses a link only against one.
The part is then one event, so conservation needs no protocol of its own. An offer, accept
and transfer handshake would take three events and the timer for every hand-off; it was not
built. With credits the reference plant takes 2.56 events for each hand-off, timers included
(87.4 M for 34.2 M).

| Receiver | Grants | Why |
|---|---|---|
| One predecessor | All free slots, once the sender has none | Fewest events |
| Transfer, or the buffer after a reserving oven | Each slot at once | The sender needs the credits ahead of time |
| Merge, or a buffer of capacity 0 | One credit on request | A credit held by one sender would starve the others |

Jobs end at a value of the object's *work clock*, which stands still during a stop. A fault
therefore rewrites no slot. A timer that is too early only causes another look, so an object
has one valid timer however often it is delayed. An analog reading that does not cross its
range returns before the state is opened for writing.

Rare data (alarms, overrides, loans, the body directory) is in optional records behind the
slots. The mean state of the reference plant is 279 bytes at the start, and 323 after five
minutes of live readings.

## What the tests found

Random plants of 16 objects with loops, merges and ties run under random readings. After each
step they check parts, IDs, loans and credits. They also require that a plant stands still only
if a deadlock is reported, and that no reported deadlock dissolves. The first run found no error
in the part totals and no difference between the engines, and these faults:

| Fault | Cause |
|---|---|
| One ID twice in a forecast | A source with a reader had adopted `P0-5`, and the forecast generated it again. Forecast serial numbers now start at 10^9. |
| False deadlock, three ways | An empty buffer of capacity 0, and an empty oven with exit credits behind a merge, counted as waiting for their successors. A vehicle on its way to a route was missing from the wait-for graph. |
| A fleet 9% too fast (32.7 jobs/h, exact 30) | Half of the approach time is spent on the request, for lookahead. A queued request spent it while the vehicle was still busy. |

Reading the code found one more. Filling a large buffer in one instant exceeds the kernel's
zero-delay limits, which fails the object, and a failed object loses the parts sent to it.
Refusing such files would not cover a live change of capacity, so every 1,024th part of a
burst now waits 1 ns.

That delay turned a failure into a hang. A run of 6,000 seeds never ended, and did once files
were refused in which a source without an interval reaches an inspection in zero time: a change
can make that inspection scrap every part, 1,024 of them in each nanosecond.

Afterwards 30,000 seeds passed the conservation and deadlock properties, and 6,000 the
comparison of shuffled stragglers with the sequential digest. The suite runs 300 and 100.

The example plant deadlocked for real when a what-if put a whole area on other breaks: its ovens
stopped too, overcured their load and filled the repair loop. An area's calendar now applies
only to sources and stations.
