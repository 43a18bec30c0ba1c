# Two mistakes in a plant file passed unnoticed

Also omitted_share_closes_route.

- **Found by** the model-run test of known leftovers. A downloaded file kept the offsets of its former `time_zone`, and a successor without a share got no parts.
- **Cause.** Nothing compared the offsets with the zone, and only the import of tables required each share.
- **Fix.** A new file's `time_zone` replaces offsets that differ from it, as in an edit. They are compared in 2018 to 2022, so that a file from another tzdata
  release keeps its own. A cluster's file is exempt (`FileOrigin`), and so is a user's list with only recent transitions or one of the zone's offsets.
  An omitted share is documented as 0; only in a table is it an error.
- **Failed attempts.** Making both an error refused files that worked before (edited_time_zone_refused, omitted_share_refused).
  Comparing an edit's offsets with tzdata refused stored ones.
- **Tests.** `NewFileTest`.
- **Cost.** One tzdata lookup for each calendar; not measured.
- **Left.** Two zones that have differed only since 2023 are not told apart, nor is a zone with one nonzero offset from a new zone that has used it.
- **Expected failure.** `model/single_utc_offset_overrides_time_zone.py`.
- **No complete fix exists.** Johannesburg's list under `Europe/Berlin` is the same file as a Berlin that is pinned to summer time on purpose.
  Accepting only offsets that the zone has used since 2018 would satisfy the script (Dubai and Moscow), but not that pair. Dhaka and Almaty have
  differed only since 2024, so Dhaka's recent offsets are also Almaty's from an older tzdata, which must be kept. A downloaded file would have to name the zone of its list, which is a new field.
