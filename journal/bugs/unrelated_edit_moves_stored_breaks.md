# An unrelated edit moved the breaks of a plant from an earlier release

- **Found by:** an independent model-run test.
- **Symptom:** After an upgrade from 7ffd00f, adding a sensor to the operator's own file moved the breaks after
  midnight by a day.
- **Cause:** The calendar differed from the stored one by its lack of `utc_offsets`, so it was pinned again with
  `utc_offsets_zone`, which selects the newer meaning of breaks.
- **Fix:** A calendar that equals such a stored one apart from the offsets gets new offsets, but not that field.
- **Test:** `OutdatedValuesTest.OwnFileKeepsTheBreaksOfAnEarlierRelease`.
- **Cost:** None.
