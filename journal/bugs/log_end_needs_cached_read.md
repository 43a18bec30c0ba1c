# Opening the log depended on a read through the page cache

- **Found by:** a review of the read-error fixes; not shown on a real device. No release has the bug.
- **Symptom:** With injected errors for cached reads only, the replay succeeded and the log still did not open.
- **Cause:** The replay falls back to direct reads, but `LogFiles::open_end` did not. The page cache can fail
  a whole folio for one bad sector after the log's end.
- **Fix:** It reads its one block from the device.
- **Test:** `DeviceFaultTest.TheLogOpensIfOnlyDirectReadsSucceed`.
- **Cost:** One direct read at a start.
