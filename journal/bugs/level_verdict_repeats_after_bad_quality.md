# A level verdict counted again after bad quality

- **Found by:** an independent model-run test of the OPC UA bridge.
- **Symptom:** `scrap`, an outage and `scrap` again from a level sensor scrapped two bodies.
- **Cause:** Bad quality erased the last verdict, so the unchanged level was a change.
- **Fix:** The record keeps a rework or scrap verdict through bad quality, in unused bits, so stored states need no migration.
  A level that returns with it is a repeated sample. An event still counts.
- **Test:** `VerdictTest.OnlyAnEventCountsAgainAfterBadQuality`.
- **Cost:** None. If the level changed to a pass and back during the outage, its return counts for no body. The bodies of the outage have modeled verdicts.
