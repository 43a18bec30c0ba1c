# The Python writer gave every value of one time the sequence 0

- **Found by** the model-run test of the connectors.
- **Symptom.** Of 0, 1, 0 at one timestamp, `[0, 1]` was stored and the station stayed down.
- **Cause.** The 1 was a conflict, which the cluster resent, and the last 0 a duplicate.
- **Fix.** Without `sequence`, the writer numbers consecutive different values of one sensor and time, like the other connectors.
- **Test.** `test_values_of_one_time_get_ascending_sequences` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** The writer keeps each sensor's last reading.
