# A zone returned in many epochs, and deposed the coordinator

- **Found by** runs on 160 and 495 machines, and an independent model-run test with local nodes.
- **Symptom.** A zone's return took 14 epochs in 17 s, the coordinator resigned, and the lag reached 8 to 9 s.
- **Causes and fix.** See [the design note](../zone-return.md): each first answer started an epoch, connections were reset at only one end and repeatedly, the returning nodes kept reporting from their old epoch,
  and some became primaries before they had a tail.
- **Tests.** `ZoneReturnTest`: five epochs without the fix and at most two with it, and 25 stale connections against none. `PrimarySelectionTest.NoReturningNodeBecomesPrimaryOnlyForBalance`.
  No test shows that a connection request is repeated early, because that needs a packet filter and a bound on time.
- **Cost.** If a node of the zone stays absent, the others join 3 to 12 s later. A node that was evicted for a pause of 1 to 3 s now repeats its handshakes. `ProbeRequest` names an epoch instead of a flag.
