# A change to capacity 0 blocked a merge

- **Found by:** the model-run test of the flow rules, with random plants and changes.
- **How it showed:** A plant without a loop shipped 11 bodies instead of 479.
- **Cause:** The buffer's predecessor sent no requests, so the buffer kept the credit of the merge for a part
  that might never come.
- **Fix:** The change switches that link to requests, as capacity 0 in the plant file does
  (`plant/flow/credit_mode.h`). Edits and the upgrade repeat the switch.
- **Test:** `AdmissionTest.BufferChangedToCapacityZeroReservesNoSharedSlot`. It failed before the fix.
- **Cost:** A new message in model version 4. Both objects use the general event handler, and their states have
  `structure`. Speed not measured.
- **Rejected or left:** Behind an oven that may reserve its exit, the link stays as it is.
- **Fixed since.** An oven with the default reservation switches too; see [zero_capacity_behind_oven](zero_capacity_behind_oven.md).
- **Expected failure.** `model/zero_capacity_behind_oven_blocks_merge.py`, with an explicit `reserve_exit`.
