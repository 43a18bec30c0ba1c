# A sweep was refused for a name that the server had generated

Script: `sweep_of_long_mix_refused`.

**Found by.** The model-run test of what-ifs and the plant model. A sweep of a mix of 12 colors got 400.

**Cause.** The name of each alternative contains its value, and names have at most 200 bytes.

**Fix.** Such an alternative gets no name, so the result describes it by its changes.

**Test.** `test_sweep_value_may_be_longer_than_a_name`.

**Cost.** None.
