# Intervals in which an object or area existed only in part

Scripts: `export_of_reused_name`, `renamed_area_loses_kpis`, `added_object_history_starts_late`.

- **Found by** the model-run tests of known issues and of leads.
- **Symptom:** an export by a reused object name lacked the earlier object's readings. A renamed area had 9% of its rate, and its
  former name was missing. The history of an added object had a `from` before its first state.
- **Cause:** each query took the plant at the interval's end for the whole interval.
- **Fix:** the export selects by the name at each reading's time, as `sensor=` does. KPIs divide by the time in which the area or object
  existed, report it as `covered_seconds`, and list former areas. History returns the time of its first state as `from`.
  KPIs and history of a reused name remain those of its last object, which these two fields show.
- **Test:** `test_queries_of_reused_name_and_renamed_area` in `tests/end_to_end/plant/test_edited_history.py`.
- **Cost:** one more field. Intervals that end before model version 4 keep their KPIs. Speed not measured.
