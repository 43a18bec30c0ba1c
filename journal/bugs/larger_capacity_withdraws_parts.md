# An edit withdrew the parts of an object that was out of service

- **Found by** the model-run test of the plant.
- **Symptom:** raising a full buffer's capacity from 10 to 12 withdrew 9 bodies. A change of `type` did the same.
- **Cause:** the migration read the capacity of the bypass, which is 1.
- **Fix:** it reads the capacity that the object has in service.
- **Test:** `RevisionTest.AnObjectOutOfServiceKeepsThePartsThatFitItsCapacity`.
- **Cost:** none.
