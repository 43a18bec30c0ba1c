# A buffer of capacity 0 held a part

- **Found by:** the model-run test of the plant model.
- **How it showed:** With routing by variant it held a part for 43% of the time, and the output was 7% too
  high.
- **Cause:** It admitted a part for a credit from any successor.
- **Fix:** A request carries the variant and color. The buffer grants it only for a credit of the output that
  this part takes.
- **Test:** `AdmissionTest.BufferWithoutSlotsHoldsNoPartWithAnyRouting`. It failed before the fix.
- **Cost:** A new record kind in model version 4. Speed not measured.
- **Rejected or left:** It can still hold one part after a live change of its capacity to 0, if the requested
  part went elsewhere meanwhile, and in the live twin directly before a reader, which grants no credit ahead
  of its sighting.
- **Fixed since.** The cases before a reader and after a live change have their own fixes; see [zero_buffer_holds_part_before_reader](zero_buffer_holds_part_before_reader.md) and [zero_capacity_change_blocks_merge](zero_capacity_change_blocks_merge.md).

## Chains of such buffers

- **Cause:** only the split granted a credit for a particular part. A buffer before it passed that on as a plain credit, which its sender used for another part.
- **Fix:** every buffer that leads through buffers to such a split grants credits for one part. When the part that it admits next changes, it returns its credits and requests again.
- **Deadlocks:** an empty split waited for all its outputs, so a free one that the part cannot take hid a cycle. Detection now uses the requested part.
- **Tests:** `ZeroCapacityTest.NetworkOfBuffersHoldsNoPart` and `DeadlockThroughASplitIsListedAlsoDuringAStop`, on 200 random networks each. Both failed before.
