# From 64 nodes, a healthy cluster could keep an LP in one zone

- **Found by** an independent model-run test of the change that keeps LPs off the control nodes. No release had it.
- **Showed** on 64 local nodes in rooms of 50 and 13 with a tiebreaker: all replicas of 19 of 128 LPs were in the large room, and status called its loss not survivable.
  Its destruction lost committed history. With 63 nodes, or with release 436a7b59, nothing was lost.
- **Cause:** control nodes were still chosen as home backups. The second step of the placement then replaced them like evicted nodes,
  and that step allows three replicas in one zone if the other zones have under a fifth of the nodes.
- **Fix:** a dedicated control node is no home backup. An LP whose home is such a node has three home backups.
- **Test:** `ZonesTest.DedicatedControlNodesLeaveNoLpInOneOfUnevenZones`. Of 750 healthy placements in random layouts of 30 to 131 nodes, 170 had a log with over two members in a zone or all replicas in one, and 6 did after this fix.
  In those, such as zones of 61, 2 and 1 nodes, only control nodes were outside the largest zone. Control nodes now keep their LPs in that case, which the test covers too.
- **Cost:** none was found. On 80 nodes in three equal zones, a node has at most 16 replicas and 8 primaries, as before.
