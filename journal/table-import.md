# Reading spreadsheets and historian files

## Decisions

**One validator.** `import` converts cells to a plant file and runs the plant's own
validator, then maps each error back to the cell that produced the field. A second
set of rules for tables would drift. A cell that fails to convert suppresses the
validator's error for that field, so each mistake is listed once.

**No guessing.** `1,234`, `1/7/2027`, `1:30` and a repeated local hour each have two
meanings. The first two follow the other cells of their file; what remains is an error.
An unknown column is an error and not a warning: ignoring `mtfb` gives a plant that
never fails, and looks right.

## What re-spelled files found

Each sample was rewritten in 27 to 76 ways (separators, quoting, titles, dates,
numbers, damaged cells), for the six example tables, both historian layouts, JSON Lines
and the tag map. None crashed or was misread. Three ordinary forms were rejected, and
are now read: a row of units below the header, a column of remarks in a wide export,
and tags in another case. A row of totals is still an error that names the row.

Reading the code beside those results found a silent misread that no variant covered:
the body ID `007` became the number 7. Cells of `body_id` sensors now stay text. An
empty `.csv` file, as a failed export leaves, counted as no readings and is now an error.

Four libFuzzer targets ran for 3 minutes each under ASan and UBSan without a finding:
line protocol (1.7 M inputs), MQTT (1.5 M), readings files (0.67 M), import (0.10 M).

## Speed

The reference plant, written out as tables and imported again, simulates to the same
digest. That import took 1.88-1.96 s. The profile is flat, with allocation on top:
`ordered_json` copies an object's values whenever it grows. Reserving gave 1.45-1.66 s.
Streaming rows straight to text would save most of the rest, but links and changeovers
amend earlier rows, and an import runs once; it was not built.
