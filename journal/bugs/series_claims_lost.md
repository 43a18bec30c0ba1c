# Two series of line protocol shared a sensor

Found by the second model-run test of the connectors. The tests are `SeriesClaimTest` and `tests/end_to_end/connectors/test_influx_series.py`.

| Script | Cause | Fix |
|---|---|---|
| concurrent_series_claims_merge | A node cached as the owner a tag that one control node had, so each loser accepted the other | An owner needs a majority. A second round marks it confirmed, and one confirmed copy decides. An undecided sensor is refused, and not cached. |
| series_claims_lost | Claims were neither repaired nor backed up | A starting control node copies the others' claims. A backup has the file `series-claims`. |
| ignore_fields_bypasses_series_claim | Another `ignore_fields` replaced the claim | A claim names the keys that its sender ignored, and tags are compared without the keys of either |
| sensor_tag_refused_after_id_change | The OPC UA `id` was part of the series, so its correction was refused | Beside a tag `sensor`, an `id` with a namespace is not compared. Another `id` may be a device. |

**Cost**, not measured: a second round for a series that is new to a node, one copy of all claims at each start of a control node, one route,
and an optional file in backups. Claims that an earlier release made with `ignore_fields` are made afresh. `cluster wait` does not wait for the copy.

**Not fixed:** unknown_tag_merges_series. `robot=R1` followed by `robot=R2` has the same form as `shift=early` followed by `shift=late`,
which is documented to be one series. Alternation does not tell them apart either, because a tag such as `variant` alternates.

**Fixed since.** `robot` names a device, but other keys still merge; see [mqtt_array_ids_merge](mqtt_array_ids_merge.md) and [unknown_tag_merges_series](unknown_tag_merges_series.md).
