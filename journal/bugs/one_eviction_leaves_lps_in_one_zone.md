# With uneven zones, one eviction left LPs in one zone

- **Found** by an independent model-run test, with zones of 62, 2 and 2 nodes. Zones of 36, 4 and 4, or 20, 2 and 2, showed it too. Status reported the risk.
- **Cause.** The home placement accepts an overload of small zones, so that each LP is in two. The substitutes for absent nodes got the limit of `find_zone_limit`, which accepts none. So any eviction in a small zone moved its replicas to the large one.
- **Fix.** Substitutes keep two zones, unless most nodes outside the largest zone are absent.
- **Tests.** `ZonesTest.OneEvictionLeavesNoLpInOneOfUnevenZones`, and `TheLastNodeOfASmallZoneDoesNotGetAllLps` for the exception.
- **Cost.** The remaining nodes of the small zones hold more replicas during the absence, up to twice as many.
