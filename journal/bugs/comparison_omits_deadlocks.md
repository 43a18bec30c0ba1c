# A comparison omitted deadlocks

- **Found by** the model-run test of the model.
- **Symptom:** `--sweep repair-queue:capacity=80,0` listed no cycle, although the second alternative deadlocks.
- **Cause:** only `runs`, which describes the first alternative, had deadlocks, and a comparison's report skipped them.
- **Fix:** an alternative has `deadlocks` if its runs have any, and the report prints them.
- **Test:** `test_comparison_lists_the_deadlocks_of_each_alternative` in tests/end_to_end/what_if/test_what_if_resolution.py.
- **Cost:** one more field. Stored results had the cycles already.
