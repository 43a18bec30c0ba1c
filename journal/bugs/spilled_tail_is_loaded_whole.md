# spilled_tail_is_loaded_whole, resend_scan_evicts_primary, backup_exceeds_memory_budget

- **Found by** the model-run code review and the model-run test of the operator's tools.
- **Showed** as 280 to 296 MiB, against a limit of 162, after one speculative read, resend, edit, returning node or backup. 2,000 resends
  blocked a primary for seconds.
- **Cause:** each decoded a whole tail or segment in one piece, a resend once for each sensor. A prefetched tail was never spilled.
- **Fix:** `ReadingSet::search_backward` caches nothing and skips packed chunks outside the sensors' time ranges. Reads, lost holds and the resends of
  a request use it once. The encoder drops caches as it goes, a recovery seals in steps, and copied pages are spilled as they arrive. A backup
  gets a whole sealed segment as it is stored, and any other is encoded while it is scanned. The scripts now peak at 102 to 107 MiB.
- **Tests:** `test_no_operation_loads_a_whole_spilled_tail` and `SegmentTest.LastReadingsOfSomeSensorsFillNoCache`.
- **Cost:** one hash lookup for each packed reading; not measured.
- **Failed:** encoding while scanning alone left the backup at 187 MiB, and joining its frames only once at 205 MiB.
- **Remains:** a backup's segment is still one message and one response, and a query reads an encoded segment whole.
