# A counter's reading used a freed gate record

- **Found by** AddressSanitizer and ThreadSanitizer, in the full CI run after 11e6be2, which caused it. No release has the bug.
- **Symptom.** Ten unit tests aborted under AddressSanitizer, and passed without it.
- **Cause.** `match_adoptions` can add a record, which moves the state. `apply_completions` kept a reference into it.
- **Fix.** It reads a copy of the gate from there on.
- **Test.** `TrackingPropertyTest.GatesCapacitiesAndIdsStayConsistent`, in `make test-asan`.
- **Cost.** One copy of the record for each counter reading; not measured.
