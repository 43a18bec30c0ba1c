# The period beyond a window had no bottleneck

**Found by.** The model-run test of what-ifs and the plant model. It was always null.

**Cause.** A run's result had bottlenecks only for single intervals and from its start, and a shared baseline has many
intervals in the extension.

**Fix.** Each run also records the bottlenecks from the end of its window. The recording of a baseline takes that time
from the request that starts or renews it, and its result answers only requests with that extension or none.

**Test.** `test_period_beyond_the_window_has_its_own_bottleneck`, on all engines and with a shared baseline.

**Cost.** A request with the horizon of a recorded baseline but another extension needs a differential run for each
baseline; not measured. Results that an earlier release stored keep their null.

**Rejected on paper.** Bottlenecks from every sample to the end need the times of all stations at all samples: 140 MB
for 35,000 stations and 1,000 samples.
