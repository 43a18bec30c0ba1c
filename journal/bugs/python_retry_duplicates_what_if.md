# Python's `submit_scenario` submitted twice

- **Found by** a model-run test of the clients.
- **Symptom.** After a lost response, one call created two what-ifs.
- **Cause.** The client repeated the request, and each node drew a new ID.
- **Fix.** The client sends a random `request_id`, whose hash is the second half of the ID. The scheduler answers with a stored what-if whose ID ends so.
  The command line [does the same](command_failures.md); the dashboard does not repeat a submission.
- **Tests.** `tests/end_to_end/what_if/test_what_if_retries.py` and `ScenarioRequestTest.ARepeatedRequestIdReturnsTheSameScenario`.
- **Cost.** Each submission scans up to 10,000 IDs; not measured.
- **Follow-up.** [A scheduler that was cut off](repeated_what_if_runs_twice.md) could still leave a second record.
- **Rejected on paper.** An ID that the client chooses: two attempts can differ in their fork time, and runs are recovered by ID, so one result could mix both.
