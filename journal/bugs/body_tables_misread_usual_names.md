# Tables of orders and inventories were misread under usual column names

**Found by** an independent model-run test, which varied the earlier reproductions. The tests are in `order_csv_test.cc` and `inventory_csv_test.cc`.

| Symptom | Cause | Fix |
|---|---|---|
| `Status Text=Cancelled`, `Action=DELETE` and `is_active=false` were planned | A list of column names, and a match of the whole cell | Such a cell is refused in any unused column, and such a word in any column of statuses, unless it is negated |
| `Order No` was the ID beside `VIN No.` | Only a column named `id` was compared with the body's | Every ID column is, except `VIN` and `body id` |
| `Pos.` was ignored, and so was pandas' second table `id.1` | Exact names | Both are refused |
| `27-01-21` under `Due (yy-mm-dd)` was in 2021 | No order of fields had the year first | The name decides. Without a layout, a date whose reading with the year first is nearer to today is refused. |

A second test found that the first fix refused `Radio=Delete`, `Hold released`, a set `Hold Date`, dates such as `00.00.0000`, and `Body=5DR` beside `Order No`. These are accepted again.

`Sequence` in an inventory stays ignored: it is usually the order's number, not a position.
