# A healthy coordinator was deposed after an epoch with a backlog

**Found by** the log of a scripted test, whose coordinator changed twice for one pause.

**Showed:** while a source held the commit point and a node was demoted, each epoch could be followed by a change of coordinator.

**Cause:** an epoch starts with long timeouts for its backlog, and the coordinator scheduled its next heartbeat 120 ms ahead. The first wave showed a source as the cause, and the voters' timeout fell to 100 ms.

**Fix:** the coordinator compares the time of its last request with the current interval.

**Test:** `HoldFaultTest.AnEpochBehindAHoldKeepsItsCoordinator`.

**Cost:** none.
