# A predicted exit failed when the forecast was renewed

- **Found by** the model-run test of the operator's tools.
- **Symptom:** with a live change each second, 8 to 10 of about 100 requests got 503.
- **Cause:** each of the 20 reads of the bisection took the current forecast.
- **Fix:** a read leases its forecast for 5 s, and the next read names it by its fork time. A replaced forecast takes such reads for at most 50 s.
- **Test:** `test_predicted_exit_outlasts_forecast_renewal` in `tests/end_to_end/what_if/test_what_if_forecast_reads.py`.
- **Cost:** a field on the wire. Where only two forecasts fit the checkpoint budget, the next one waits for the lease. Not measured.
- **Rejected:** restarting the bisection, which never ends if renewals are faster than it.
