# A `set` was lost at a return to service

- **Found by:** an independent model-run test of the plant, with `change_lost_at_return_to_service.py`.
- **Symptom:** `remove: false` and a `set` in one request were acknowledged, and the value did not change.
- **Cause:** Readings of one instant run in the order of `Parameter`, and an object out of service rejected
  every `set`.
- **Fix:** The object stores the value, relative to its parameters in service, so the order no longer matters.
  Reordering the readings would still have lost an earlier `set`.
- **Test:** `AChangeOutOfServiceAppliesAtTheReturn` in src/model/revision/equivalence_test.cc, which failed
  before the fix.
- **Cost:** Model version 4.
