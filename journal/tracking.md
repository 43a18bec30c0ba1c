# How body-ID readings correct the twin

## Design

A reader says "body B is here", and the model may have B on any node. Broadcasting the question
would touch every object. Instead each ID has a *home object*, which is told of each arrival. A
sighting asks the home object, which asks the holder to send the body. The body moves in one
zero-delay event, so no committed instant shows it twice or nowhere. The directory costs one
event for each hand-off, and is kept only by a live plant that has a reader.

## The first version made the twin worse

`TrackingTest` runs a ground truth with another seed for 8 h. *Location* is the share of the true
parts that the twin has in the same object; *error* is the mean difference in the jobs that a sink
has shipped. Every unit test of the corrections passed, and yet:

| Readings | Example: location | error | 2,000 generated objects: location | error |
|---|---|---|---|---|
| None | 0.46 | 8.5 | 0.11 | 4.2 |
| Faults only | 0.68 | 5.0 | 0.13 | 3.5 |
| Faults and completions | 0.73 | 5.0 | 0.13 | 3.5 |
| Faults and occupancy | 0.67 | 5.0 | 0.13 | 3.5 |
| Faults and verdicts | 0.78 | 1.1 | 0.13 | 2.3 |
| Faults and body IDs | 0.39 | 126 | 0.11 | 21 |
| All | 0.43 | 128 | 0.11 | 21 |

Completion readings were the first suspect, because a station that waits for one can only lose
time. The rows above cleared them. Three changes followed, each measured with all readings:

| Change | Example: location | error | Generated: location | error |
|---|---|---|---|---|
| Displaced bodies rejoin the flow | 0.84 | 3.1 | 0.08 | 36 |
| Generated readers only in the first shop | 0.84 | 3.1 | 0.09 | 2.7 |
| No claim on a body that has just left the reader | 0.84 | 2.8 | 0.13 | 2.7 |

The second change alters the generated plant, whose location without readings becomes 0.09.

**Displaced bodies.** A sighting at a full station lists its occupant as unlocated. A twin that
is seconds out of step does that all the time, and the occupant stayed unlocated for good: 563
parts after one shift, with the paint shop's skids. It now leaves when the next job there ends,
unless a sensor reports it first.

**Sparse readers behind merges.** Round-robin splits and merges reorder bodies by their timing, so
after a few shops the twin has the right number of bodies everywhere but the wrong ones. A reader
on one line in ten then pulls in the bodies that it sees, on top of those that the twin sends
anyway, and doubles the flow on that line. This is a limit of the model, not a fixed bug: such a
plant needs readers nearly everywhere, or none behind its first split.

Sending the displaced body to where the sighted one had been should keep the flow of each line. It
was built (commit "Send a displaced body to where the sighted one was") and removed: it halves the
error with sparse readers, which leaves it ten times that without readings, and it harms the example,
whose discrepancies are in timing and not in identity. Location and error:

| Readers | Displaced body moves on (kept) | Displaced body is exchanged |
|---|---|---|
| The example's two | 0.84, 2.8 | 0.72, 12.9 |
| Generated, also on 2% of the stations | 0.11, 108 | 0.11, 47 |
| On 10% | 0.18, 65 | 0.17, 36 |
| On 66% | 0.61, 6.8 | 0.51, 1.4 |

A full solution must tell the two kinds of discrepancy apart, and exchange a body even when the
reader's object is empty.

**Stale claims.** If the twin was a moment ahead, the body was already in a transfer. The claim
caught it five minutes later and pulled it back to the reader.
