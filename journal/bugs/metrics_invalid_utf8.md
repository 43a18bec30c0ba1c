# `/metrics` was not UTF-8

**Found by.** The model-run stress test, with a field name in Latin-1.

**Cause.** The name of an ignored field became a label, unchecked and at any length.

**Fix.** `IgnoredCounts` truncates a rule to 500 bytes, and escapes one that is not UTF-8.

**Test.** `test_metrics_escape_a_field_name_that_is_not_utf8`.

**Cost.** One validation for each ignored field; not measured.
