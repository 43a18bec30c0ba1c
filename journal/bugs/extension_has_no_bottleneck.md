# The period beyond a window has no bottleneck

Script: `extension_has_no_bottleneck`.

**Found by.** The model-run test of what-ifs and the plant model. It is always null.

**Cause.** A shared baseline's result has bottlenecks only for single intervals and from its start.

**Status.** Open; no fix was attempted. Each baseline of a request with an extension would need a run of its own.
