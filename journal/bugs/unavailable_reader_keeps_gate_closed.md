# An unavailable reader kept its gate closed, and unambiguous files were refused

- **Found by** the model-run test of the file readers' fixes.
- **Symptom.** `unavailable`, or a null in an InfluxDB export, was a good reading of a `body_id` sensor,
  so its gate stayed closed. `28 800 s`, `Total,orders,2` (documented_order_tables_misread), a decimal
  separator that only ignored tags show, blank shift cells, `None` for a fault, uncertain OPC DA codes
  and a `status` column with 192 and 1 were errors.
- **Cause.** The checks for empty registers and ambiguous cells ignored the rest of the table.
- **Fix.** Both values are bad quality. The other cells are errors only if the table allows a second
  meaning; docs/ingest.md and docs/import.md have the rules.
- **Tests.** `UnavailableReaderHasBadQuality` and the five after it in historian_csv_test.cc,
  `TotalRowWithTextInTheIdColumnIsNoOrder`, `DurationsMayHaveAThousandsSeparator` and
  `ShiftCellsThatMayBeMergedAreErrors`.
- **Cost.** An empty register in a raw InfluxDB export without a quality field releases the gate, since
  it looks like a null. A range as wide as `10 300 s` is read as one number. An unnamed `status` column of
  OPC DA codes is ignored if it has a 1, 2 or 3. Speed was not measured.
