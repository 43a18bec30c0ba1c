# The output of a sink with a reader

**Problem.** A sink's faultless reader was over 3 jobs off in 12 plants among the first 400 seeds of `properties_test.cc`.
Other gates pushed surplus parts past it, and sightings without a part were dropped. Its own count was exact in all 12.
Four variants that judged each passage left 6 to 13 plants wrong: one passage does not tell a lost read from a surplus.

**Decision.** Compare totals. The sink withdraws or adds shipments until they equal its sightings plus the proven lost reads.
The last gates outside loops send their counts, if their parts cannot be scrapped or reach another sink. That sum, less the
slots in between, is a lower bound of the jobs. A reader that is released gets back what was withdrawn since its last sighting.

| Step | Wrong plants in 4,000 seeds |
|---|---|
| The totals, from the first settled sighting on | 18 |
| Rejected: from the first count of an earlier gate on | 18 |
| Fewer than 10 parts before the first reading count as unsighted | 8 |
| A sighting that waits for its part counts if the model has shipped one more | 8, none of them among the first 400 |

**Wrong guess.** We suspected sightings of parts that had counted already. Subtracting those changed one plant.

**Contradicted readers.** Ten forced parts released the reader, and the jobs then followed the model: 114 for 53 sightings in seed 2239, and 538 too many
in seed 199 after an unrelated change. Such a reader now stays reliable until it has been silent for ten of its mean intervals.

**Each body counts once.** Seven of those 4,000 plants still had 4 to 15 jobs too many. We guessed that bodies which were presumed unread
were sighted later. That was the least of three causes.

| Step | Plants with a closed reader and over 3 jobs too many, in 12,000 seeds |
|---|---|
| A later sighting revokes the presumed job. Without this, 2 of 24,000 plants are wrong after all steps. | 11 |
| A part whose ID the sink has just sighted is a surplus. A reader before it had matched its sighting late, and recalled the body. | 7 |
| The counts of earlier gates arrive after `clock_tolerance`. Before, a count in the instant of its sighting proved a lost read. | 1 |

**Not solved,** in 24,000 seeds. In 7001, a counter pulls bodies that were scrapped unreported past two readers, and four pass for lost reads.
In 13202, 15575 and 18523, 4 to 98 sightings wait for their parts at the end; [a later attempt](bugs/sink_ignores_stalled_sightings.md) fixed one of them. In 11 plants, the reader has never reported, or has been
silent for so long that it cannot be told from a failed one.
