# A new predecessor stopped a transfer for its travel time

Script: `new_predecessor_stops_transfer`.

**Found by.** The model-run test of what-ifs and the plant model. A buffer before a transfer of 20 minutes cost 17 jobs.

**Cause.** The edit discarded the credits of the former link, and new ones took the travel time. So did those of an
object that became a transfer.

**Fix.** The migration grants the free slots without delay.

**Test.** `ATransferAdmitsFromANewPredecessorUnlessStopped`.

**Cost.** The slots that were still returning are free at once, because their events belong to the former sender's LP. A
transfer that limits the flow so gains up to that many jobs, once.
