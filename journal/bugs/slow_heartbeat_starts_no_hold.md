# Heartbeats with a slow body never started a hold

- **Found by** the model-run test of the fix of `heartbeat_after_pause_gets_no_hold`.
- **Symptom.** A source without a hold got 503 for every heartbeat with a `max_disorder` of 1.8 s and a body 0.3 s after its headers,
  and also with 1.99 s and 20 ms. 37eeff9 answered 200 and started the hold.
- **Cause.** The watermark counted from the headers, but whether it was current was decided at the end of the body.
- **Fix.** The time since the headers counts as waiting, of which a request may have 2.8 s and stay current. The watermark is unchanged.
- **Test.** `test_a_heartbeat_that_was_current_at_its_headers_starts_a_hold`.
- **Cost.** None.
- **Remaining.** If `max_disorder` and the body's delay exceed 4.8 s, a source without a hold still gets 503. The limit keeps a request from outlasting the record of a close.
