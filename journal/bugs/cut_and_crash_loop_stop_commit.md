# A one-way cut and a crash loop of two control nodes stop commit

- **Open.** Found by the simulator's seed 31001092, among fresh seeds of version 6. It is not known whether 436a7b59 has it.
- **Symptom.** After a power loss of all machines, node 1 restarts several times a second with a full disk, and node 0 cannot send to the coordinator and several other nodes. Both faults last.
  In 60 s there are about 120 epochs, of which 16 become active, and the commit point never moves. Node 0 keeps suspecting the coordinator.
- **Likely cause.** In `--seed 31001092 --trace messages`, node 0 keeps relaying to the coordinator through node 1, although nodes 2 and 4 could relay. Each crash of node 1 makes it
  report the coordinator, which then starts a new ballot. No fix was attempted.
- **Test.** `simulator.expected_failure_of_seed_31001092`. A change of timing can make that seed pass without a fix; there is no scripted test yet.
