# Nodes that were all short of CPU time were relieved in turn

- **Found by** the reproduction of [short epochs](short_epochs_do_not_catch_up.md): five nodes on one core, beside eight busy loops.
- **How it showed.** A node was relieved every few seconds. Each relief copied tails and gave its LPs to nodes that were no faster, so recoveries took 2 to 5 s and the lag grew to 35 s.
- **Cause.** Slowness counted as common only once three nodes had waited for a CPU for two thirds of the time. Nodes near that threshold cross it one at a time.
- **Fix.** It is also common if most nodes wait for a third of the time. The same case then relieved no node in the first 33 s, which were inspected, and its lag stayed under 6.2 s.
- **Test.** `StarvedNodeTest.IsNotRelievedIfMostOthersAreNearlyStarved`.
- **Regression.** An independent model-run test found that a node with a stalled disk then stayed active too. Such a node no longer reports itself as nearly starved, and the rule spares only those that do.
  `MembershipTest.AStalledDiskIsRelievedOnBusyMachines` tests that.
- **Cost.** In such a cluster, a node that gets almost no CPU time keeps its LPs, unless it is silent.
