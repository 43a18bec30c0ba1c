# An InfluxDB export lacked rules that other tables have

Found by the model-run tests of the connectors. 37eeff9 has these bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An unquoted `7,5` in the last column was stored as 7 | Surplus cells were dropped | The row is an error | `InfluxRowWithSurplusCellsIsInvalid` |
| Invalid quoting in a field such as `gun_status` failed the file | Any such row counted as a quality of an unknown point | It must also have a cell that is a quality for that name | The same |
| A quality rate of 64 beside OEE figures made the point `null` | The point's other fields were not considered | It is an ambiguous code | `InfluxQualityBesideOeeFiguresMayBeAPercentage` |
| A quality of 0 was an error although another row had 192 | No convention was inferred | It is inferred for each series and name | `InfluxMeasurementShowsItsQualityConvention` |
| After that fix, an OPC UA source's good 0 became `null` beside an OPC DA source | The convention was first inferred for a whole measurement | Other tags have their own, so that 0 is an error | `InfluxQualityConventionAppliesToNoOtherSeries` |

**Cost**, not measured: a fourth pass over the file, and a map entry for each point with an OEE figure.

**Decided.** The 192 of one series says nothing about the 0 of another, which is good in OPC UA and bad in OPC DA. The error names
`--quality-codes`; see `InfluxMeasurementShowsItsQualityConvention`.
