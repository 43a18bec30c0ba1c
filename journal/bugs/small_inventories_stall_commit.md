# Many small inventories stalled commit

- **Found by:** an independent model-run test.
- **How it showed:** Eight clients sent inventories of one body to a plant of 6,000 objects. All got 200, and the lag reached 18 s.
- **Cause:** Each request has its own time, and so its own [census](../inventory.md#the-census) of all objects. Flow control counts only readings.
- **Fix:** `CensusLimit` bounds the uncommitted censuses of a node by the objects that they visit. It also covers the manual moves and removals of bodies.
- **Test:** `CensusLimitTest`. In one run of the case, 108 requests got 200 and 207 got 503, at a lag of up to 1.7 s.
- **Cost:** On the reference plant, a fifth correction through one node is refused until the first is committed.
