# On machines, churn spares the coordinator

- **Found by** an independent model-run test on 494 machines.
- **How it showed.** The report listed a cut of the coordinator, node 0, but no link of it failed and it kept its role.
- **Cause.** Each machine asks its own node whether it coordinates, and compared the gauge `twinwarp_coordinator`, which is 0 or 1, with the node's index. So only node 1 ever got the coordinator's fault.
  The client lists the fault in any case. Local clusters were not affected.
- **Effect.** Earlier runs of churn on machines lack up to a fifth of their faults. The `faults` that each `noisy_node.py` printed show which were injected.
- **Fix.** A machine skips that fault only if the gauge is 0.
- **Test.** `test_machine_skips_the_coordinators_fault_only_as_a_follower`.
- **Cost.** None.
