# The fuzzer of sensor columns failed on the minimum time

- **Found by** an independent model-run test, after 47,000 inputs.
- **Cause.** The fuzzer expected a reading at `kMinTime` back, which no interval (`from`, `to`] contains. The product is not affected: ingest refuses that time as `too_late`.
- **Fix.** The fuzzer's earliest time is 1 ns later.
- **Test.** `sensor_columns_fuzzer`, with the input `minimum_time`.
- **Cost.** None.
