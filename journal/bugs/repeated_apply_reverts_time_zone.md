# A repeated apply reverted a time zone

- **Found by:** an independent model-run test of the plant, with `repeated_apply_reverts_time_zone.py`.
- **Symptom:** The second apply of a downloaded file with another `time_zone` ran on the former zone's hours.
- **Cause:** Outdated `utc_offsets` were recognized only by the running calendar of the same name.
- **Fix:** Offsets that any revision has stored, but never for this zone, are ignored. Comparing with tzdata
  instead would discard offsets that are pinned on purpose. A revision that an earlier release stored with
  wrong offsets still needs one apply without the field, and `cluster init` and `simulate` trust the field.
- **Test:** `DownloadedOffsetsNeverOverrideAnotherTimeZone` in src/model/revision/equivalence_test.cc, which
  failed before the fix.
- **Cost:** An edit whose offsets the running plant lacks for that zone parses the file of every revision (not
  measured).
- **Fixed since.** `cluster init` and `simulate` compare the field with tzdata; see [stale_utc_offsets_override_time_zone](stale_utc_offsets_override_time_zone.md).
