# A speculative read reported a present body as departed

- **Found by** the model-run test of the fixes of queries and what-ifs.
- **Symptom:** a body with 10 minutes left on a conveyor had the commit point as its `last_seen`.
- **Cause:** the forecast gave its serial number to an order, while the live twin keeps the generated ID until a reader. The search
  then continued in committed history, and assumed that the body was absent at the commit point.
- **Fix:** it checks that assumption, and gives 503 until the next forecast if the body is present.
- **Test:** `test_present_body_that_the_forecast_lacks_has_not_left`.
- **Cost:** one more query for an ID that the forecast does not release. Speed not measured.
