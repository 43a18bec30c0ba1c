# Two stray quotation marks hid the CSV rows between them

- **Found by** the model-run tests of the connectors. 37eeff9 has the bug.
- **Symptom.** One comment starts with a quotation mark and a later one ends with one, as two ditto marks do. `feed --replay` sent 2 of 4 rows and exited with 0.
- **Cause.** That is valid CSV: one cell with several lines.
- **Fix.** The quoting of a row is invalid if two of its lines each have the cells of a whole row. A separator before a space counts as punctuation.
  If a line has a timestamp, both must have one, and a row with an escaped quotation mark is exempt. The rule is in `read_csv_rows`,
  so orders, tag maps and plant tables have it too.
- **Tests.** `TwoStrayQuotationMarksHideNoRow`, `QuotedCellMayHaveLinesWithSeparators`.
- **Cost.** A cell that really holds rows of its own table is an error, since it has the same bytes. One more scan of each row, not measured.
- **Review.** A model-run test found valid files that 37eeff9 read and this rule refused, such as a note with the line `1000234,1000235,1000236`.
  From a note that quoted a row, `feed` even sent that row. The timestamps must now have one notation, the last line must have a timestamp or several
  cells, and a row is exempt if its first cell and another one are quoted. The message names this rule.
- **First column.** The rule looked for spaces after separators only before the opening mark, so it missed such a file with a mark in the first column.
  There it now looks after the closing mark. `TwoStrayQuotationMarksHideNoRow` has that case.
- **Tag maps.** A comment with the second line `guns 1,2,3` was an error, although 37eeff9 read it. A sensor may be named `2`, so the bytes cannot decide it.
  The map now loads if the enclosed lines have only digits for a sensor and the enclosing row does not. A series with the tag `guns 1` is then refused
  with the reason, so no row is hidden. See `TagMapCommentMayListNumbersButHidesNoRow`.
- **Left.** Rows that are shorter than the merged one, or are exempt, are not recognized. In a table without timestamps,
  a comment line such as `guns left,middle,right` is an error. `feed` still sends a whole row from inside a cell that the rule refuses.

## The rule that replaced it

The exemptions hid rows in three tested files, and two valid tag maps were refused. Separators do not show what a line is; the table's parser does.
A row is now refused if two of its lines satisfy `CsvHeader::is_valid_row`. `has_merged_rows` and the rule for lists of numbers are deleted.

- **Surplus cells do not matter**, since an unquoted comment with a separator would hide the next row.
- **Every enclosed line is refused.** Reading on after the first line would commit the 99 of a valid note such as `Replaces` / `TIME,99,typo`.
- **Tag maps need the plant.** Any two words have the syntax of a row, so a node would not start with a comment line such as `tip, gun`.
  The map loads, and the resolver refuses a tag whose enclosed line names a sensor of the plant, or none.
- **Cost.** A note that quotes a row of its own table is an error. In a table of links, so is any further line with two cells.
