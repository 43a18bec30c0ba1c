# A changed capacity kept an oven's default reservation

- **Found by:** an independent model-run test of the model, with `capacity_change_keeps_exit_reservation.py`.
- **Symptom:** A what-if gave 317 jobs with `changes`, and 460 with the same value in an edited plant.
- **Cause:** The default of `reserve_exit` was derived once, from the file.
- **Fix:** The buffer reports its capacity to the oven, also that of its bypass, and `CurrentObject` derives
  the default. A buffer with `capacity` 0 in the file is on request, and still cannot be reserved after a
  change. The first form of the property used `first_free` with constant times and failed (345 against 360);
  such a plant has several steady states, so it uses `round_robin`.
- **Test:** `AnyMixOfChangesAndEditsGivesTheOutputOfTheirValues` and `AnOvenDoesNotReserveABypassedBuffer` in
  src/model/revision/equivalence_test.cc, which failed before the fix.
- **Cost:** Model version 4. A small buffer behind an oven grants credits singly instead of in batches (not
  measured).
- **Fixed since.** An oven reserves a buffer that a change enlarges from 0; see [zero_buffer_holds_part_before_reader](zero_buffer_holds_part_before_reader.md).
