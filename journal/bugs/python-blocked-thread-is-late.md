# A second thread moved the watermark past a blocked thread's backlog

- **Found by** the model-run test of the connectors.
- **Symptom.** After an outage of 30 s, 143,112 of 400,400 readings were `too_late`.
- **Cause.** The watermark followed the newest reading of any thread, or the clock during a pause in the backlog.
- **Fix.** `BacklogTracker` limits the watermark for each thread that has waited in `write` or `flush`: first to the start of the wait, then
  to the thread's newest reading. That ends once its readings are as recent as before the wait, or when it stops making progress.
- **Rejected.** A fixed timeout for progress, which would add to the commit lag after every failover. It is a quarter of the wait, at most 2 s.
- **Test.** `test_watermark_waits_for_the_backlog_of_a_blocked_thread` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** Commit resumes up to 2 s later if the blocked thread writes nothing more. A longer pause within a backlog still makes it late.
