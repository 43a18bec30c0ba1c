# Failures of the Python writer's caller ended it or hid refusals

Covers python-close-hides-refusals, python_refusal_callback_deadlocks and python_bad_value_ends_writer, all found by the
model-run tests of the connectors. The tests are in `tests/end_to_end/python_client/test_python_faults.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A second `close` returned normally despite a refusal | The first had marked the writer closed before its `DELETE` failed | Each call does the remaining steps | `test_second_close_ends_the_hold_and_raises_refusals` |
| `write` in `on_refusal` hung the writer; an exception ended it | The callback ran on the sending thread | It has its own thread, and a refusal whose callback raised goes to `flush` | `test_on_refusal_may_write_flush_and_raise` |
| One integer beyond 1e308 lost its batch | A node rejects the whole request, as it does one over 16 MiB | `write` raises `ValueError`, and requests are split by bytes | `test_no_reading_invalidates_a_request` |

The cost is one more thread switch in each `flush`, not measured.
