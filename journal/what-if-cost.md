# The cost of a what-if

A prototype of [relabeling](relabeling.md) made a station stop 1.33 times as fast on the reference plant, and 1.43 times on the coupled one.
