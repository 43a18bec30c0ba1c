# Tables lost a time of day, a decimal comma or a whole table

- **Found by:** an independent model-run test.
- **Symptom:** `Date,Local Time` put all readings at midnight. `1.200 rpm` beside `950,5 rpm` was 1.2. `0 Timeout` was a
  good 0, and `Timeout` its sensor's unit. Holidays above shifts in one sheet were skipped as title rows.
- **Cause:** Only three names of a time column were joined with a date. Numbers were sampled with their units. Any short
  word was a unit. The first schema with a header in 50 rows decided a plant table.
- **Fix:** `--time-field` joins any column with the date, and dates beside an unused time of day fail the file. Samples
  omit the unit. A word for an error is no unit, so that value is refused. A header among a plant table's title rows is
  an error.
- **Test:** `DateNeedsTheTimeOfDayBesideIt`, `NumberWithAUnitShowsTheDecimalSeparator`, `ErrorTextIsNoUnit` and
  `TableAboveAnotherIsNoTitle`.
- **Cost:** The error words are a list. Another one passes for a unit unless the sensor declares its `unit`.
