# A baseline sampled a long extension every second

Scripts: `extension_bypasses_sample_limit`.

**Found by.** The model-run test of what-ifs. Nodes reached 2,201 MiB.

**Cause.** The limit on samples covers the window, but a shared baseline also samples the extension. A short, finely
sampled baseline could likewise be extended for a later request.

**Fix.** `is_recordable` limits a baseline to twice the samples of a window, wherever one is chosen, renewed or
extended.

**Test.** `test_long_extension_records_no_finely_sampled_baseline`.

**Cost.** Such a request uses full runs; not measured.
