# A capacity below a reported level stopped the line

- **Found by:** an independent model-run test of the plant, with `smaller_capacity_stops_counted_buffer.py`.
- **Symptom:** With a level of 8 and a new capacity of 5, nothing shipped.
- **Cause:** The buffer held parts until it had the level, which was clamped to the capacity only when read.
- **Fix:** `is_below_reported_level` clamps it at each use.
- **Test:** `ACapacityBelowTheReportedLevelKeepsTheLineRunning` in src/model/revision/equivalence_test.cc,
  which failed before the fix.
- **Cost:** Model version 4.
