# Historian tables were read with the wrong columns

Scripts: csv-changed-header-swaps-sensors, csv-date-order-ignored, csv-quality-column-per-tag, csv-time-column-per-tag,
csv_type_row_taken_for_header, csv_ignored_tag_sets_decimal_separator, aveva_string_tag_becomes_bad_quality. Found by the tests of the connectors.

**Symptom.** Values on the wrong sensor, at the wrong time, 1,000 times too large or null, mostly with exit status 0.

**Cause.** The reader chose one header and one column for each role, and ignored evidence against that choice.
Any cell, also the text of an ignored tag, decided the decimal separator.

**Fix.** A changed header, and repeated time columns that differ, fail the file. A repeated quality column belongs to the tag
before it. Of two adjacent candidates, the header is the one with a known tag. A declared date order applies to dates with
points; an inferred one does not. Only numeric sensors decide the decimal separator, and other cells can only make
`1.234` ambiguous. AVEVA's `vValue` replaces a NULL `Value`.

**Tests.** historian_csv_test.cc, from `ChangedHeaderFailsTheWholeFile` to `ReadsWonderwareStringTags`.

**Cost.** One more tag lookup for each value (not measured). A file whose separator only an ignored tag showed needs the option.
