# The repetition of an accepted what-if could get 400

**Found by.** The model-run test of [the fix for repeated requests](repeated_what_if_runs_twice.md).

**Symptom.** A what-if with a `request_id` and a change at a clock time was accepted. Once that time was committed, the same
request got 400, so a client that had lost the first response took a stored what-if for refused. An edit of the plant had the same effect.

**Cause.** The node validated the body at the current commit point before the scheduler saw the `request_id`.

**Fix.** It first asks the scheduler for an accepted what-if with that `request_id`.

**Test.** `test_repeated_what_if_gets_its_id_after_its_body_became_invalid`.

**Cost.** One more call to the scheduler for a request with a `request_id`; not measured. While there is no scheduler, an invalid one gets 503.

**Remaining.** A repetition that overtakes the first attempt's write is still validated.

**Expected failure.** `connectors/concurrent_what_if_is_refused.py`. Asking the scheduler again before a 400 would only shorten the interval,
since the first attempt may still be on its way there.
