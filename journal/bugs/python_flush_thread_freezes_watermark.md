# A thread that only flushed froze the Python writer's watermark

- **Found by** the model-run review of the connector fixes. No release has the bug.
- **Symptom.** One thread wrote, another called `flush` in a loop, and each flush took over 0.1 s. The commit lag reached 11.3 s.
- **Cause.** The watermark waits for the backlog of a blocked thread. Each wait extended that, and only a reading of the same thread advanced it.
- **Fix.** If a thread has written nothing since its last completed flush, its backlog begins with its next wait.
- **Test.** `test_thread_that_only_flushes_has_no_backlog` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** A thread that flushes twice before it writes its backlog is protected only from the second flush on.
