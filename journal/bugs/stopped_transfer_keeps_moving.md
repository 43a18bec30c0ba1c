# The parts in a stopped transfer traveled on

- **Found by:** the model-run test of the plant model.
- **How it showed:** All 40 parts left when the stop ended, instead of 5 in 5 minutes.
- **Cause:** They are delayed events, which a stop cannot postpone.
- **Fix:** The transfer records its recent pauses, and each part waits on arrival for those during its trip.
  Beyond 64 pauses in one travel time, the oldest are merged.
- **Test:** `InterruptionTest.StopsPostponeThePartsInATransfer`. It failed before the fix.
- **Cost:** A new record kind in model version 4, and a search of the records at each arrival. Speed not
  measured.
