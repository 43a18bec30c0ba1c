# The synthetic feed reported two IDs for one body

- **Found by** comparing the output of the random plants of `TrackingPropertyTest` with their ground truth.
- **Symptom:** with a reader on a source, the twin shipped up to 100 bodies for 56.
- **Cause:** the source's reader reported `P0-0`, and all later readers `P0-1000000000`, the ID of an unread body.
  So the property test never saw a body from a source's reader again, either.
- **Fix:** all readers report the serial number without that offset. It has no cost.
- **Test:** `GroundTruthTest.AllReadersReportTheSameIdOfABody`.
- **[Another bug](sink_ships_unidentified_part.md)** left the output of 22 of the 96 plants with a reader on the sink off by more than 3 jobs.
