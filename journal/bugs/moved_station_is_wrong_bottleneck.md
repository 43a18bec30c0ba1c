# A moved station took its active time to the new area

- **Found by:** the model-run test of recorded requests.
- **How it showed:** A station with 0.5 s in paint was its bottleneck, ahead of one with 4 s.
- **Cause:** `assign_bottlenecks` summed by station and kept the last area.
- **Fix:** It sums by station and area. Intervals that end in model versions 1 to 3 keep their answer.
- **Test:** `AreaKpiTest.BottleneckCountsOnlyTheTimeInTheArea`. It failed before the fix.
- **Cost:** A hash map of the stations for each report. Speed not measured.
