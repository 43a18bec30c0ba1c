# An empty node joins a cluster that it should not

Scripts: `empty_node_adopts_earlier_cluster`, `adding_nodes_crashes_one_node_cluster`.

- **Found by** the model-run test of the operator's tools.
- **Symptom.** After a restore, an empty node copied the genesis of a leftover disk, and never joined. Nodes that were added to a
  one-node cluster made it abort.
- **Cause.** Any disk that had started served its genesis to any index.
- **Fix.** A node serves it only after three control nodes of its cluster have answered a ping, and a one-node cluster never does.
  The empty node logs the refusal.
- **Tests.** `IdentityTest.AnEmptyNodeDoesNotJoinAClusterWithoutAQuorum` and `IdentityTest.AOneNodeClusterRefusesAnotherNode`.
- **Cost.** One round of pings for each copy of the genesis. With three erased control nodes, those stay without a genesis, so only the others answer a status request.
- **A failed attempt.** At first, status after a power cut named a running empty node as absent, in 6 of 117 simulator seeds. Such a
  node now answers a voter's request without a state.
  That in turn kept an empty node with a full disk from being declared lost (1 of 20,000 seeds), so it is named once three disks are read.
