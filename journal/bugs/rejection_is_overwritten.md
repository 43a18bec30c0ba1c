# `twinwarp change` reported a rejected move as committed

- **Found by** an independent model-run test.
- **Symptom.** One request moved two bodies into a buffer with one free slot. The command printed "committed", and the event feed had no `rejected_change`.
  `twinwarp inventory` checked no rejection at all.
- **Cause.** An object keeps only its last discrepancy, and the other move's `manual_correction` replaced the rejection in the same instant.
- **Fix.** A rejection stays the last discrepancy through the time of its request, 1 µs after the readings; others are only counted.
  `twinwarp inventory` reads the corrections of that microsecond from the event feed, and names the objects. With an ingest token, which cannot read events, it says that it has not checked.
- **Rejected.** Checking each body's location in the command: the API's other users would still see no rejection.
- **Test.** `test_commands_fail_if_one_of_several_bodies_is_rejected`.
- **Cost.** A change of model version 6, and one query of the whole plant for each `twinwarp inventory`.
