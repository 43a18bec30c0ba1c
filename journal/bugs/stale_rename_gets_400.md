# A stale rename got 400

- **Found by:** an independent model-run test of the operator's tools, with `stale_rename_gets_400.py`.
- **Symptom:** The second of two renames from one revision got 400 instead of 409.
- **Cause:** The errors of the file were returned before `base_revision` was checked.
- **Fix:** A stale `base_revision` gets 409 unless the file equals the running plant.
- **Test:** tests/end_to_end/plant/test_repeated_edits.py, which failed before the fix.
- **Cost:** A stale file that is also invalid shows its errors only with the newest `base_revision`.
