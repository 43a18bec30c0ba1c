# An object exceeded its reported capacity

- **Found by:** the review of known issues, with `reduced_capacity.py`.
- **Symptom:** After a live change, a state had 10 parts and `capacity` 2.
- **Cause:** A change discards no part, but the state reported the new value at once.
- **Fix:** While an object has more parts than a changed capacity, its state has their number as `capacity`
  and the new value as `target_capacity`. The flow is as before: it admits nothing until then. The reader of
  model version 3 keeps the former answer.
- **Test:** `ASmallerCapacityTakesEffectAsPartsLeave` in src/model/revision/equivalence_test.cc, which failed
  before the fix.
- **Cost:** One more optional field in the API.
