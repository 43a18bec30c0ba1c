# A former area had no bottleneck

- **Found by** the model-run test of the fixes of queries and what-ifs.
- **Symptom:** the KPIs of an area that an edit renamed within the interval had `bottleneck: null`.
- **Cause:** the value was copied from the JSON report, which omits areas without objects.
- **Fix:** it comes from the full report.
- **Test:** `test_queries_of_reused_name_and_renamed_area`.
- **Cost:** the report is derived twice if the interval has a former area. Speed not measured.
