# A long sensor name aborted all control nodes

**Found by.** The model-run test of storage, with one line of line protocol for a name of 100 bytes.

**Cause.** The key of a series claim was the name, and the database asserts that a key has at most 100 bytes.

**Fix.** A name of 100 bytes or more is replaced in the key by two 64-bit hashes. Shorter names keep their stored keys.

**Test.** `test_series_of_sensors_with_the_longest_names_are_claimed`.

**Cost.** None; no earlier release stored such a claim.
