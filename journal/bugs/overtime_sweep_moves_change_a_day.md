# A change in the overtime of a sweep happened a day early

Script: `overtime_sweep_moves_change_a_day`.

**Found by.** The model-run test of what-ifs and the plant model. During the current shift, such a request was refused.

**Cause.** Clock times were resolved before the window had been extended to the alternatives' shifts.

**Fix.** `resolve_clock_times` runs on the final window.

**Test.** `test_time_of_day_is_in_the_overtime_of_a_sweep`.

**Cost.** None.
