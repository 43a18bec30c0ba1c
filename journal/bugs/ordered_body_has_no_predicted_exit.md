# An ordered body had no predicted exit

- **Found by** the model-run test of what-ifs.
- **Symptom:** 404 for a planned order's body at a time after the forecast ships it.
- **Cause:** only a generated ID could be waiting for its release.
- **Fix:** a planned order also makes the exit pending. A generated ID that an order displaces in the forecast gets 404.
- **Test:** `test_ordered_body_has_a_predicted_exit` in `tests/end_to_end/what_if/test_what_if_forecast_reads.py`.
- **Cost:** each probe lists the orders. Not measured.
