# limiting_source_ignores_budget

- **Found by** the model-run stress test.
- **Showed** as nodes that grew to 375 MiB, with a budget of 128 MiB, while a source sent readings without advancing its watermark.
- **Cause:** the source that limits the commit point is always admitted, and only committed readings were spilled.
- **Fix:** uncommitted readings are spilled too, above four fifths of the budget. Other writers are still refused from three quarters on.
  Refusing this source was rejected: its watermark may follow these readings in another request. The script now peaks at 160 MiB.
- **Test:** `FlowTest.TheReadingsOfAStalledLimitingSourceAreSpilled`.
- **Cost:** temporary disk space in a stall, and an insertion among spilled readings decodes a chunk; not measured.
