# A what-if reported a departure before its start

Script: `watch_reports_past_departure`.

**Found by.** The model-run test of what-ifs and the plant model. A body with the status `left` had the probability 1 of
leaving in the simulated time.

**Cause.** The fork has the watch records of the live twin, with their departure times.

**Fix.** A run reports only the departures after its fork time.

**Test.** `test_departure_that_the_live_twin_watched_is_not_simulated`.

**Cost.** None.
