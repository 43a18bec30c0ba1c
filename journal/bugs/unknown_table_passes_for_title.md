# A table with an unknown header above another one was skipped

- **Found by** a review of [the earlier fix](table_cells_are_misread.md).
- **Symptom.** `hue,weight` and its rows above the objects' header were dropped without a message.
- **Cause.** Only the header of a known table was an error among the title rows.
- **Fix.** So is a row of names with a row of values below it. The error names the remedy: a title row may start with `#`.
- **Test.** `PlantImportTest.UnknownTableAboveAnotherIsNoTitle`.
- **Cost.** A title block of three columns without colons is refused.
- **Limit.** `Plant,Dresden` above `Author,Kim` has the form of a table, and stays a title. So does a table of that form, unless it has a known column in place of a value, or its next row starts with a digit.
