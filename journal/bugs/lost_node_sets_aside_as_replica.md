# A lost node sets its data aside while it is a replica

- **Found by** the model-run test of the operator's tools.
- **Symptom.** Two lost nodes returned, displaced the drained nodes that stood in for them, and then renamed their databases. For about a second, each LP had one replica.
- **Cause.** Lost nodes were in the reserve like drained ones, in the order of their indexes, and the request to set data aside ignored the placement.
- **Fix.** Lost nodes are last in the reserve, and one that holds a replica is not asked.
- **Test.** `IdentityTest.ALostNodeDoesNotDisplaceADrainedOneAsAReplica`.
- **Cost.** A lost node keeps its data for as long as fewer than three other nodes are available.
