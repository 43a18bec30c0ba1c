# One stray quotation mark failed a historian file

- **Found by** the model-run test of what earlier fixes left.
- **Symptom.** `feed --replay` sent no row, although it sends the others for any other error of a row.
- **Cause.** libcsv's strict mode ends at the first error.
- **Fix.** It gets one line at a time, so the start of the invalid row is known. That row is reported, and parsing resumes at its second line.
- **Test.** `StrayQuotationMarkInvalidatesOnlyItsRow`.
- **Cost**, not measured: one more scan for line ends.
- **Unchanged.** Plant tables, tag maps and orders fail as a whole. So does an InfluxDB export if the row is a header, or a quality of an unknown point;
  see `StrayQuotationMarkInvalidatesOneInfluxPoint`.
