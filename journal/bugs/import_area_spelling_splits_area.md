# A second spelling split an area or a calendar

- **Found by** a model-run check of all file readers with rewritten sample files.
- **Symptom.** One row with the area `PAINT`, `paint.` or a decomposed accent imported with exit status 0. The KPIs and what-ifs of `paint` then lacked that object.
  A row of shifts with `Week` instead of `week` likewise left its calendar.
- **Cause.** Both exist by being named, so no reference check applies.
- **Fix.** `import` reports the cell if two names differ only in case, Unicode form, character width or a final period.
- **Test.** `ReportsASecondSpellingOfAnAreaOrACalendar`.
- **Cost.** Tables with two such names on purpose must rename one. Plant files are unchanged.
