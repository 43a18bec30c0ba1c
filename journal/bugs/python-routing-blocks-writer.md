# A paused node blocked the Python writer

Covers python-routing-blocks-writer, python-routing-loses-hold and python_attempt_timeout_outlasts_hold.

- **Found by** the model-run tests of the connectors.
- **Symptom.** With the first URL paused, commit stopped for 5 s of every 10. With two paused nodes, or one and a minute of 503s,
  the hold expired and thousands of readings were `too_late`.
- **Cause.** The sending thread refreshed the routing. Each request returned to a paused URL after 2 s, with a timeout that grew without bound.
- **Fix.** The refresh has its own thread. After a timeout, a node must answer `/healthz` within 1 s before it gets an attempt, so only
  responsive nodes lengthen the timeout, and any response shortens it again. A timeout ejects a URL for 10 s, the default URL moves to
  one that answers, and the fallback is the URL whose failure is oldest.
- **Rejected.** A fixed upper bound for the timeout: a large request on a slow link would never succeed.
- **Tests.** `test_routing_refresh_does_not_block_readings` and `test_paused_node_gets_no_second_attempt` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** One more round trip for each attempt after a timeout. Not measured.
