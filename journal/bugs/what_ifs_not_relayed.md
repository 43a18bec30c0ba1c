# A node without a link to the scheduler serves no what-if

- **Found by** the model-run test of the protocol's fixes, with random link faults.
- **Symptom.** With one cut link that ended no epoch, a node answered what-if requests with 503 for as long as the cut lasted.
- **Cause.** Calls to the scheduler had only the direct route.
- **Fix.** They use a `RouteFinder`, like readings. A request that starts before the relay is found may still get 503.
- **Test.** `ScenarioRelayTest.NodeWithoutALinkToTheSchedulerAnswers`.
- **Cost.** While a node calls the scheduler, one ping in two failure timeouts.
- **Open.** The ping is small and uses the live lane. A scheduler's node that loses only large packets is neither bypassed nor evicted.
- **Fixed since.** A node that loses large packets is evicted; see [scheduler_with_mtu_fault_blocks_what_ifs](scheduler_with_mtu_fault_blocks_what_ifs.md).
