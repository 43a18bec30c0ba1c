# Regressions of the fixes for series and sequences

Found by the model-run review of those fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `station=weld, robot=R1, tag=current` no longer reached `weld.current` | The robot displaced the station in the short names | A series keeps its names without the robot | `SeriesKeepsItsNamesWithoutTheRobot` |
| A change of `"robot": true` refused the other fields | It named a device | A boolean names none | `BooleanNamesNoRobot` |
| An equal retry restored a fault | One request with 8 timestamps evicted all records of the sensor | Its inner times are evicted first | `retry_after_many_times` |
| A delayed good value with an older heartbeat ended bad quality | It followed the stored values | It keeps sequence 0 | `reordered_quality` |
| `Validity` of `1E+00` was bad quality (no regression) | Codes were parsed as ASCII integers | Exponents, decimal commas and full-width digits are read | `MeansWhatTheConventionMeans` |

**Cost**, not measured: more name lookups for a series with a robot.

**Left.** Four requests with several timestamps each still evict a record; see [regrouped_retry](regrouped_retry.md).
