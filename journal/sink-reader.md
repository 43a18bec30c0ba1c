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

**Not solved.** Seven of the 4,000 plants have 4 to 15 jobs too many (seeds 1429, 1463, 2233, 2627, 2707, 3031 and 3083). They were not traced again.
Earlier, the reader never reported in one, and in four, surplus bodies with real IDs were presumed to have passed unread.
