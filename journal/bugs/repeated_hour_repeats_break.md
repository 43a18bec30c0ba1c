# The repeated hour repeated a break

- **Found by:** the model-run test of the plant model.
- **How it showed:** Nights at the end of daylight saving had 480 and 300 working minutes instead of 510 and
  270.
- **Cause:** `get_shift_status` compared local times, which go backward.
- **Fix:** Its local time is constant during the repetition, which agrees with `list_shifts`.
- **Test:** `InterruptionTest.RepeatedHourRepeatsNoBoundary`. It failed before the fix.
- **Cost:** Behavior of model version 4. Speed not measured.
