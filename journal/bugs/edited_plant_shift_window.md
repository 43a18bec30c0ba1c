# A shift's window came from the plant file's calendar

Scripts: `edited_plant_shift_window`, `shift_window_ignores_live_calendar` and `skipped_hour_window_covers_day`.

- **Found by** the model-run tests of what-ifs and of the model.
- **Symptom:** `shift` covered the former 8 h after a live change or a what-if's edit to 10 h, and new shift names got 400.
  On the day on which daylight saving began, 02:00-02:30 covered 23.5 h.
- **Cause:** the window was resolved in the live plant file, before the edit was parsed and without the objects' states.
  A window's start was the first occurrence within a day of its end, but a day with a skipped hour has two.
- **Fix:** `resolve_main_schedule` applies live overrides, the edit and the request's immediate changes. Its calendar and
  overtime give the window, clock times and extension. A window starts at the last occurrence before its end.
- **Tests:** `test_shift_follows_edits_live_changes_and_own_changes` and `test_time_in_a_skipped_hour_selects_the_next_day`
  in tests/end_to_end/what_if/test_what_if_resolution.py.
- **Cost:** one query of all LPs for a request with `shift` or `window`, or in a plant with several time zones; not measured.
  Other requests skip it, so the length of their default extension ignores live changes of calendars.
- **Fixed since.** The default extension follows live calendars; see [forecast_route_ignores_pending_edit](forecast_route_ignores_pending_edit.md).
