# A running former machine kept its replacement from joining

- **Found by** the model-run test of the protocol's fixes.
- **Symptom.** The node stayed evicted while both machines ran.
- **Cause.** A disk was refused only after its successor had taken part in an epoch. Until then each machine closed the other's connections.
- **Fix.** Every node prefers the new disk: it refuses the member's for 2 s after each frame from a disk of the same cluster that is neither the member's nor replaced.
- **Tests.** `TcpNetworkTest.PrefersANewDiskToTheMemberThatItWillReplace` and `test_replacement_joins_while_its_former_machine_runs`.
- **Cost.** Two map lookups for each frame; not measured. An empty machine that is started with the index of a running member replaces it.
- **Rejected on paper.** Preferring the open connection: the peers would choose different machines.
