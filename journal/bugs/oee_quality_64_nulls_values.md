# An OEE figure of 64 was bad quality

- **Found by** the model-run test of what earlier fixes left.
- **Symptom.** `fault=0i,availability=91i,performance=95i,quality=64i` got 204 and stored null, so the station stayed down.
- **Cause.** 64, and 4 to 32 in steps of 4, counted as certain OPC DA codes.
- **Fix.** Beside two other figures of OEE, a code up to 100 needs a convention, in line protocol, JSON and tables.
  Refusing those codes everywhere was rejected: it would drop real bad quality that users send as documented.
- **Tests.** `QualityBesideOeeFiguresIsNoCertainCode` and `QualityBesideOeeFiguresNeedsAConvention`.
- **Cost.** Real OPC DA codes beside such figures need `--quality-codes`, unless another row of the file has 192.
- **Left.** A lone `quality=64` is the same input for both meanings, and stays uncertain quality. So does one in an InfluxDB export,
  whose figures are in other tables.
- **Fixed since.** An InfluxDB export has the same rule; see [influx_csv_differs_from_tables](influx_csv_differs_from_tables.md).
