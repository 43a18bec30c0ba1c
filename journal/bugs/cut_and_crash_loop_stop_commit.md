# A one-way cut and a crash loop of two control nodes stop commit

- **Found by** the simulator's seed 31001092, among fresh seeds of version 6. It is not known whether 436a7b59 has it.
- **Symptom.** After a power loss of all machines, node 1 restarts several times a second with a full disk, and node 0 cannot send to the coordinator and several other nodes. Both faults last.
  In 60 s there are about 120 epochs, of which 16 become active, and the commit point never moves.
- **Cause.** Node 0 relayed to the coordinator through node 1. A detour changed only after a silence of several timeouts, and node 1 answered between its crashes.
  Each crash lost messages, so node 0 reported the coordinator, which started a new epoch.
- **Fix.** A detour leaves a relay whose connection has failed. `RouteSelector` pings the other routes at once, and takes the first that answers and has no relay that failed in the last 30 s.
  Without such a route the detour stays. To drop the detour instead would return to the cut link for 750 ms, close to an eviction.
- **Test.** `LinkFaultTest.ADetourLeavesARelayInACrashLoop` has 269 reports of healthy nodes in 5 s without the fix, and none with it. The seed passes, in 8 simulated seconds.
- **Cost.** The switch counts as a loss of messages, so one failure of a relay can cost two epochs instead of one.
