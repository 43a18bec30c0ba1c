# `merge_priority` starved predecessors that it did not list

- **Found by:** the model-run test of the plant model.
- **How it showed:** Two equal lines delivered 437 and 0 jobs.
- **Cause:** With any priority, all inputs were served by index.
- **Fix:** Only the first `priority_input_count` inputs are.
- **Test:** `AdmissionTest.PredecessorsWithoutPriorityAreServedAsTheyArrive`. It failed before the fix.
- **Cost:** Behavior of model version 4. Speed not measured.
