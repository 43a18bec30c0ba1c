# A change to capacity 0 behind an oven blocked a merge

- **Found by** the model-run review of the cases that fixes leave: 14 jobs instead of 486.
- **Cause.** The link from an oven that might reserve its exit never switched to requests.
- **Fix.** It switches, because the default reservation ends at capacity 0. The oven also forgets a request that a switch back discards,
  and no longer takes a switched link for an inserted object, which ended its reservation at the next change.
- **Test.** `AdmissionTest.BufferBehindAnOvenReservesNoSharedSlotAtCapacityZero`. It failed before.
- **Cost.** None beyond [that of the switch](zero_capacity_change_blocks_merge.md).
- **Left.** An explicit `reserve_exit`, for which a plant file refuses that capacity. Such an oven needs the merge's slot before it admits
  a part, so requests would have to start at its predecessors. Ignoring the option would leave parts in the oven.
