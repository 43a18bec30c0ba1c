# An upgrade rejected acknowledged changes

- **Found by:** an independent model-run test of the operator's tools, with `upgrade_rejects_acknowledged_change.py`.
- **Symptom:** An `insert` and an `add_sensor` that af517d9 had acknowledged for a time after the upgrade
  became `rejected_change`.
- **Cause:** Model version 3 dropped their handlers, and that of changes by area for inserted spares.
- **Fix:** plant/changes/retired_changes.cc has those handlers again, for stored readings only. New requests are
  still refused.
- **Test:** `RetiredChangesApplyAtTheirTime` in src/model/revision/equivalence_test.cc, which failed before
  the fix.
- **Cost:** About 300 lines that only such an upgrade runs.
