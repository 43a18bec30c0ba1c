# Two partial cuts kept a restarted cluster stopped

- **Found by** the model-run test that records clients' requests.
- **Symptom:** node 4 had a link only to node 3, and node 3 only to nodes 2 and 4. After a restart of all nodes nothing committed.
- **Cause:** a cold start reads every voter and replica, but routes had one relay. Two faulty nodes can need two.
- **Fix:** a rejoin, and the fence of an evicted replica, also try routes through two relays. The second relay changes with each attempt.
- **Test:** `LinkFaultTest.AColdStartReadsANodeThroughTwoRelays`.
- **Cost:** a field on the wire, and up to five more calls for each attempt to read an absent node. In a cluster of n nodes, a single working pair of relays
  may take n² attempts to find.
