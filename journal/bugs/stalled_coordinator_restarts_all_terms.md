# A short stall of the coordinator restarted all terms

**Found by** a trace of the main job on 80 noisy machines.

**Showed:** 16 of 199 epochs restarted all 54 primaries under the same coordinator. Such a recovery usually met another stall, and was repeated.

**Cause:** a handover needs a quorum's reply to a request of the last 60 ms. A coordinator that resumed from a stall ended its epoch before those replies, and so had to poll.

**Fix:** it waits for them, for at most 60 ms. The replies to its probes arrive meanwhile.

**Test:** `TakeoverTest.ACoordinatorThatHasStalledContinuesTheOtherTerms`.

**Cost:** a failover may start up to 60 ms later when the voters become slow.
