# A frozen disk kept the drain of another node from returning

- **Symptom:** `cluster drain` timed out with `missing_segment_count=8`, while a relieved node's disk was frozen.
- **Cause:** the drain made that node a replica, and it copied segments before it was relieved. Each node counted all its unsynced copies as missing.
- **Fix:** a node counts them only for the LPs of which it is a replica.
- **Test:** `DiskSpaceTest.UnsyncedCopiesOfARelievedNodeDelayNoDrain`.
- **Cost:** none known.
