# Order tables blocked a node, and inventories exhausted its memory

- **Found by** an independent model-run test of bad input.
- **Symptom.** Two order tables of 1 MB with 500,000 columns occupied both workers for an estimated 36 minutes. One inventory of 8 MiB of empty header
  cells took a node to 1.8 GiB, and 24 inventories of 400 KB to 2.4 GiB, with a `memory_budget` of 512 MiB.
- **Cause.** Each row was checked against every column of the header, and nothing limited the columns. An inventory's rows take up to 300 times
  the bytes of its body, only the body was reserved, and the rows waited behind the parsing of all other requests. JSON was checked for its depth after it was built.
- **Fix.** These tables have at most 16,384 columns, and the work for a row depends only on its own cells. A request reserves its expanded size before it
  is parsed, and keeps the reservation until its conversion, also if its client has left. A first pass checks the depth and the number of values of JSON.
- **Tests.** `OrderCsvTest.RefusesMoreColumnsThanASpreadsheetHas`, `RequestParsingTest.RefusesAnOversizedDocumentBeforeItsEnd` and
  `test_queued_inventories_stay_within_the_memory_budget`.
- **Rejected.** A column limit in the shared CSV reader: a wide historian file has a column for each tag. The JSON library's parser callback: it scans an array at the end of each
  object in it. Parsing and converting in one task: the plant's version depends on the body's `time`.
- **Cost.** Small JSON bodies are parsed twice; not measured. Readings and plant files use other parsers.
