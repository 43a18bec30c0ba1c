# A watermark or a reading in the year 1677 overflowed

**Found by.** The model-run review of what a request can reach. It read the assertions and `.value()` calls on the paths of what-ifs, and
then put 47 boundary values into each field of what-ifs, changes, readings, orders and a plant file, and into each parameter of a `GET`, under
AddressSanitizer and UBSan. These were the only finds.

**Symptom.** UBSan aborted the node when a holding source sent the watermark -2^63, or a reading with that time and `resend_late`. A normal build continued.

**Cause.** `SourceTable::detect_regression` subtracted the running time from the client's time, and the planning of resends subtracted 1.

**Fix.** The first clamps that time, so that neither an offset nor the difference of two overflows. The second compares without subtracting.

**Test.** `test_fields_of_readings_and_orders`, under `make test-asan-requests`. The variants of the plant file are not among the tests,
because they take four core-minutes.

**Cost.** A clock before 1897 or after 2116 is not detected as a step back; its hold ends after `max_hold`.
