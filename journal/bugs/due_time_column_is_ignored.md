# An order table's `Due time` was ignored beside its `Due date`

- **Symptom.** With both attributes, the cells `2027-01-11` and `14:00` gave the due time 23:59:59, so late orders were reported as on time.
- **Cause.** Both columns are names of `due`. The first name won, and a table with both attributes may have other columns.
- **Fix.** Such a table is refused. Joining the cells would have to guess whether the second is a time of day or a whole timestamp.
- **Test.** `test_live_orders_in_every_interface` in `tests/end_to_end/what_if/test_what_if_due_dates.py`.
