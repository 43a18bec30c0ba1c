# The forecast stayed 10 h old after a short catch-up

Scripts: `stale_forecast_after_catch_up`.

**Found by.** The model-run test of what-ifs. A speculative read of the present got 400 for 46 s.

**Cause.** The next forecast was due by monotonic time alone.

**Fix.** It is also due once the commit point is 50 s past its start. A read that only an outdated forecast does not
reach gets 503.

**Test.** `test_forecast_is_renewed_after_a_short_catch_up`.

**Cost.** During a catch-up without bulk steps, a forecast runs for up to half of the time, at idle priority.
