# Releasing history listed the segment directory for each gap between LPs

- **Found by:** an independent model-run test.
- **How it showed:** With zones and 5,000 LPs on 12 nodes, a drain took the lag to 3.6 to 7.6 s, and healthy nodes were relieved as slow.
- **Cause:** In each epoch a node erases the ranges between its LPs, of which zones give it hundreds. Each erasure listed and sorted all LP directories, and the register's writes waited behind that.
- **Fix:** `SegmentDirectory` lists them once, and then keeps the set. `SegmentStore` visits only the LPs of the range.
- **Test:** `SegmentDirectoryTest.ErasingTheGapsBetweenManyLpsListsThemOnce`.
- **Cost:** An LP's directory that something else creates in a running node is released only after a restart.
