# Two suspects demoted their whole zone

**Found by** a trace of the main job on 80 noisy machines in three zones.

**Showed:** epochs that found 20 to 63 healthy nodes silent, followed by resignations of coordinators. The lag reached 0.9 to 2.3 s.

**Cause:** a health check probed a whole zone once two of its nodes were suspected, which is usual with stalls. The coordinator's core could not handle 79 probes of 9 kB each way within the 30 ms that a reply had.

**Fix:** it needs suspicions of half of the zone, or two nodes that have failed. [The tail of the lag](../lag-tail.md) has the gain.

**Test:** `LargeClusterTest.TwoSuspectsDoNotMakeTheCoordinatorProbeTheirZone`.

**Cost:** if a zone falls silent and under half of it is reported, its other nodes need another epoch.
