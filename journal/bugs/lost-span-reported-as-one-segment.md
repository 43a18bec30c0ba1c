# Status named 30 s as lost while hours were

- **Found by** the model-run test of storage.
- **Symptom:** with one record damaged on all three replicas, 9 hourly queries got 503, all outside the segment that status named.
- **Cause:** the record was a span. The other segments of a span are links to it, and were still stored.
- **Fix:** the warning extends each named range over the links that point into it, found by a binary search.
- **Test:** `LostSegmentTest.StatusNamesTheWholeSpan`.
- **Cost:** a few reads for each named range. `missing_segment_count` and `damaged_segments_total` still count records.
