# The Python client repeated a correction, and did not repeat long reads

- **Found by** an independent model-run test.

## An inventory was applied twice

- **Symptom.** After a lost response, one call of `submit_inventory` was committed twice, 5 s apart.
- **Cause.** The request had no `time`, so each attempt got its own. `move_part` and `remove_part` did the same.
- **Fix.** The call first finds a node that responds. It keeps the time that a 503 names, and every 503 after a possible effect now names one.
  After a lost response it raises `UnavailableError`, as `twinwarp inventory` fails, unless it has a time.
- **Rejected.** A time from the client. It would give up the order of requests without `time`, and a large inventory could outlast its second of lead.

## Interval reads stayed on a paused node

- **Symptom.** With one of five nodes paused, exports, trends, station KPIs and losses raised `UnavailableError` after 30 s.
- **Cause.** Their first attempt had the whole timeout, since they may take that long.
- **Fix.** The transport probes `/healthz` during any read with a timeout over 5 s, and leaves a node that does not answer.
- **Cost.** One thread for each such read.

**Tests.** `tests/end_to_end/python_client/test_python_retries.py`.
