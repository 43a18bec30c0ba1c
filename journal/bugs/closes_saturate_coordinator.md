# Many closes, and each epoch, saturated the coordinator of a large cluster

- **Found by** the [model of 1,000 nodes](../thousand-nodes.md). The closes were a known issue from [495 machines](../scale.md#500-again).
- **Showed** as a lag of 1.9 s when 1,000 sources closed at once, and of up to 0.9 s after one node's failure.
- **Cause:** each close made two calls straight to the coordinator, and each primary made two in each epoch to revoke its grants.
- **Fix:** above 128 members, closes go up a tree, and directly only if that fails. Above 400, primaries grant nothing.
- **Tests:** `VoterLoadTest.VotersOfFourTimesTheNodesHandleNoMorePackets`, and `LargeClusterTest`.
- **Cost:** a close takes up to two ticks longer at each of its two steps, and about 2 s behind a stalled relay.
