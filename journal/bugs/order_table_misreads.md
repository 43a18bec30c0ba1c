# Order tables were misread

Scripts: order_table_misreads. Found by the test of the connectors.

**Symptom.** Status 200, but the order of the customer `Total` was dropped, a row number became a body ID, and a surplus cell was lost.

**Cause.** A label alone identified a total row, the first ID column won, and the width of a row was not checked.

**Fix.** A labeled row with an ID and another field is an order, or an error if all of those are numbers. `id` beside `VIN` or
`body id`, and a cell beyond the header, are errors.

**Tests.** order_csv_test.cc: `RowWithAnOrderIsNoTotal`, `AmbiguousTablesAreErrors`.

**Cost.** A table with two ID columns must start one name with `#`.
