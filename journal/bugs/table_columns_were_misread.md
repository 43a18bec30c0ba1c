# Columns of inventories and orders were misread or ignored

- **Found by** an independent model-run test with files as other tools export them.
- **Symptom.** An inventory adopted bodies named `NULL`, `0` or `N/A`, and took a key column `id` for the bodies, which withdrew the real ones.
  `DueDate`, `OrderQty` and `OrderStatus` had no effect, and the times of `Due (UTC)` were read in the plant's zone.
- **Cause.** The inventory reader had none of the order reader's checks. Names were compared with their separators, and a column's unit was dropped.
- **Fix.** Both readers share `body_table.cc`. A column that looks like a due time or a quantity is used or refused. Due times use the historian's parser.
- **Ambiguous inputs.** `id` = 1, 2, 3 beside a column of IDs is a row number or a job number, and `03/04/2099` is in March or April. Both are refused, and the
  error names the header that decides. `unknown` or `NOREAD` in an inventory is a body without an ID, not an empty object, so it is refused.
  A status `blocked` stops an order, but leaves a body in its object.
- **Tests.** `InventoryCsvTest`, `OrderCsvTest.SeparatorsOfNamesDoNotCount`, `DueTimesHaveTheSpellingsAndZonesOfHistorianFiles` and `test_markers_of_missing_ids_are_no_bodies`.
- **Rejected.** Adding `NaN` to the readers' empty registers: a historian's `NaN` would no longer be bad quality.
