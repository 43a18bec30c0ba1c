# The request of a what-if with an edited plant could not be posted again

- **Found by** the model-run test of what-ifs.
- **Symptom:** 400 for `plant_differences`; without that field, a run of the unedited plant.
- **Cause:** `request` had neither the plant file nor a reference to it.
- **Fix:** it has `plant_scenario`, the scenario's ID, and the server rebuilds the file from the stored delta.
  `plant_differences` is ignored beside a plant, and refused without one.
- **Not chosen:** the file itself, up to 32 MiB in each poll; the delta, whose numbering would become untrusted input.
- **Test:** `test_request_with_an_edited_plant_is_repeatable` in tests/end_to_end/what_if/test_what_if_resolution.py.
- **Cost:** one more field. The repetition needs the first scenario to be still stored.
