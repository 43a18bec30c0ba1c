# The Python writer failed once the main thread had returned

- **Found by** the model-run test of the connectors.
- **Symptom.** 19 of 50,020 readings were stored. `atexit.register(writer.close)` stored none.
- **Cause.** Python shuts down every `ThreadPoolExecutor` when the main thread ends.
- **Fix.** `WorkerPool`, whose daemon threads start with the writer.
- **Test.** `test_writer_sends_a_backlog_after_the_main_thread_has_returned` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** A writer has seven threads from its construction, instead of one to five.
