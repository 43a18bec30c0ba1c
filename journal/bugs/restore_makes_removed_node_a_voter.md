# A restore with zones made a removed machine a voter

- **Found by:** an independent model-run test.
- **Symptom:** The restored cluster waited for a machine that had been drained and removed.
- **Cause:** The choice of voters ignored the backup's drained addresses.
- **Fix:** Drained nodes that were no voters are the last choice.
- **Test:** `ZonesTest.AvoidedNodesAreTheLastChoiceForVoters`.
- **Cost:** None.
