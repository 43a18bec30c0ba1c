# A change of an area's travel time skips its transfers

Script: `area_change_skips_transfer_time`.

**Found by.** The model-run test of what-ifs and the plant model. The lead time was 660 s instead of 1,200 s.

**Cause.** A transfer's time is the delay of its link, which no parameter can change.

**Status.** Open; no fix was attempted. Both ends would need a link override that survives edits.
