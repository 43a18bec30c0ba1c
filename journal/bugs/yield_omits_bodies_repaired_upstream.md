# The yield omitted bodies that an earlier area had repaired

- **Found by:** the model-run test of the plant model.
- **How it showed:** `first_pass_yield` of paint was 1.0 instead of 0.8.
- **Cause:** Any inspection after a failed one counted as a repetition.
- **Fix:** It does only if the failed inspection `has_reinspection`, which follows from the links.
- **Test:** `AreaKpiTest.YieldIncludesBodiesThatAnEarlierAreaHasRepaired`. It failed before the fix.
- **Cost:** Loading a plant computes its strongly connected components. Speed not measured.
- **Rejected or left:** Clearing `is_reworked` would have changed tracking, and a part has no free bit. So
  `is_inspected` is cleared, which `has_failed_inspection` implies.
