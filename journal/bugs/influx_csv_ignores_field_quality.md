# An InfluxDB export lost the quality of a single field

- **Found by** the model-run test of the connectors.
- **Symptom.** `current=7,current_quality="Bad"` is `null` in line protocol. Its CSV export stored 7, without an error if the tag map had `*`.
- **Cause.** The reader knew only the quality of a whole point, and read `FIELD_quality` as another series.
- **Fix.** It applies to its field in the same point, unless it is a known series.
- **Test.** `InfluxQualityMayDescribeOneField`.
- **Cost**, not measured: a map entry for each such row, and two more lookups for each value of a file with qualities.
