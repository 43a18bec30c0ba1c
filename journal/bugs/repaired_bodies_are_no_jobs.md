# Bodies that left through a repair were no jobs

- **Found by:** the model-run test of the flow rules. 37eeff9 did not have the bug.
- **How it showed:** An area had 1,005 jobs, although 1,438 of its bodies had shipped.
- **Cause:** Any path back to the area made an exit a repair trip, even the rework link of a later inspection or
  a share of 1%.
- **Fix:** The path must use no other rework link, and in the repair branch only the largest shares.
- **Tests:** `KpiRolesTest`. Both failed before the fix.
- **Cost:** One more traversal for each exit to a repair when a plant is loaded. Speed not measured.
- **Rejected or left:** If a repair returns only some bodies, all or none count. Subtracting the returns from
  the exits would make a cumulative total fall.
- **Expected failure.** `model/partial_repair_omits_jobs.py`: 74 jobs for 100 bodies.
- **Considered, not built.** Whether a body returns is decided after its exit. Counting it where it takes the other branch needs the area
  that it left in each part, which has no bits for that, and a KPI counter of one area in an object of another.
