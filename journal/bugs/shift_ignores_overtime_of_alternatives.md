# A comparison over a shift omitted the alternatives' overtime

- **Found by** the model-run test of the fixes of queries and what-ifs.
- **Symptom:** a sweep of `overtime` over `shift=next` gave 1h and 2h the same `job_count`, and ranked 1h first.
- **Cause:** the window followed only the changes that all alternatives share.
- **Fix:** `extend_shift_window` makes it cover each alternative's overlapping shift. A change's `at` must still be before the
  end of the shared shift.
- **Test:** `test_shift_follows_edits_live_changes_and_own_changes`.
- **Cost:** one pass over the objects for each alternative. Speed not measured.
- **Fixed since.** A change's `at` may be in the overtime; see [overtime_sweep_moves_change_a_day](overtime_sweep_moves_change_a_day.md).
