# A smaller transfer admitted too many parts, or none

- **Found by:** the model-run review of the fixes of edits, with `transfer_ignores_smaller_capacity.py` and `edit_stops_transfer_for_travel_time.py`.
- **Symptom:** After a live change from 200 slots to 2, 25 parts entered in 5 s. After an edit to 199, none did.
- **Cause:** A revocation took `travel_time`. An edit dropped all credits, and new ones took that time too.
- **Fix:** The transfer reports without delay how many credits exceed its capacity. The sender withholds those, and a revocation takes only them. Added slots still take `travel_time`, as do those of a transfer with a new predecessor.
- **Test:** `EquivalenceTest.ASmallerTransferAdmitsExactlyWhatFits`, which failed before the fix.
- **Cost:** Model version 4. One more field to compare in each hand-off (not measured).
- **Fixed since.** A new predecessor gets the free slots at once; see [new_predecessor_stops_transfer](new_predecessor_stops_transfer.md).
