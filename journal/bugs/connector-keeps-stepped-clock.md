# The Python writer kept the time of a clock that had been ahead

The bridge's half is in [mqtt-grace-expires-hold](mqtt-grace-expires-hold.md).

- **Found by** the model-run test of the connectors.
- **Symptom.** After its clock was 1 h ahead for 1 s, all readings were refused and the source stayed `wrong_clock`.
- **Cause.** The default time and the watermark were unbounded maxima.
- **Fix.** Both follow a clock that steps back by over 1 s, unless it is then behind the commit point of the last response.
  Without that exception, a clock that is briefly 1 h behind would get readings refused that the maximum keeps admissible.
- **Test.** `test_writer_recovers_from_a_clock_step` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** Default times do not ascend across such a step.
