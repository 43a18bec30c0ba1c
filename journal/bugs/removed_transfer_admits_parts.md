# A removed or stopped transfer admitted parts

- **Found by:** an independent model-run test of the plant, with `removed_transfer_admits_parts.py`.
- **Symptom:** 10 of 10 parts entered a transfer that was out of service.
- **Cause:** Revoking credits, reporting the removal and granting credits again each took `travel_time`.
- **Fix:** The sender keeps its credits, and `kTransferStatus` suspends them without delay. Revoking without
  delay would miss the credits in flight.
- **Test:** `ATransferStopsAndResumesAdmittingAtOnce` in src/model/revision/equivalence_test.cc, which failed
  before the fix.
- **Cost:** Model version 4; two flags in unused bits of the link states. One more comparison for each
  hand-off, and a stop of a transfer may roll back its sender's LP (not measured).
