# The Python client mixed up threads, processes and repeats

- **Found by:** an independent model-run test.
- **Symptom:** Forked workers got each other's answers, in 5 to 90 of 400 calls. With two flushing threads, `flush`
  returned normally for 4 to 7 of 50 refused readings. A gateway that repeated an unchanged value with its source
  timestamp stalled commit for 12 s.
- **Cause:** The children shared a pooled connection. The first `flush` took all refusals. The watermark followed the
  newest reading of a round, also a repeat.
- **Fix:** The transport makes a new pool in another process, where a `Writer` raises. Each thread that has written
  keeps its own list of refusals until its `flush`. Repeats count for neither the watermark nor a backlog. Leaving out
  only the entries behind the watermark would not work, since the watermark never passes the repeated time.
- **Test:** Three tests in tests/end_to_end/python_client/test_python_client.py:
  `test_forked_process_shares_no_connection_or_writer`, `test_flush_raises_a_refusal_that_another_thread_has_raised` and
  `test_repeated_timestamp_lets_the_commit_point_advance`.
- **Cost:** Several threads may raise the same refusal.
