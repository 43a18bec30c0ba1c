# Checks for ambiguous cells misread or refused valid tables

Scripts: sql_null_keeps_reader_gate_closed, documented_order_tables_misread, cycle_time_column_fails_file,
repeated_status_column_fails_file, date_order_refuses_dotted_date. Found by comparing the table readers with those of 37eeff9, which has none of these bugs.

**Symptom.** SQL's `NULL` for a reader kept its gate closed (60 jobs instead of 3,540), and the row `Total,orders,2` became an order.
Tables with `cycle` and `cycle_time`, two `Status` columns, an unnamed last column, or `24.12.2027` under `--date-order mdy` failed.

**Cause.** The checks decided by a column's name or one cell's text, although the other cells ruled out the second meaning.

**Fix.** `NULL` is an empty register only beside a good quality. A repeated time column must hold a possible timestamp, an ambiguous
`Status` a bad quality, and an `id` beside `VIN` a different integer, to be an error. A labeled row is an order only if it names an attribute.
A dotted date whose first number exceeds 12 shows the order of its table's dotted dates.

**Tests.** historian_csv_test.cc, from `SqlNullWithoutAQualityIsABadIdReading`; order_csv_test.cc, from `IgnoresTotalRowsAndOtherColumns`.

**Cost.** Not measured. No change of format or protocol.
