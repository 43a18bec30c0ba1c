# A refused `declare-lost` of two nodes had declared the first

- **Found by** a review, and reproduced by an independent model-run test.
- **Symptom.** With node 5 declared, `--node 6 --node 7` failed at the limit of two, and left node 6 declared.
- **Cause.** The command applied the limit only to its own nodes, and the coordinator to one node at a time.
- **Fix.** The command first applies the coordinator's rule to the status: its own and the declared nodes, without the evicted ones.
- **Test.** `test_refused_loss_declaration_declares_none_of_its_nodes`.
- **Concurrent commands** could still each declare one node and then fail. Each request now names all nodes of its command. The coordinator applies the limit to them, and reserves them for 5.6 s,
  in which a command that would exceed it waits (`LostNodeLimitTest.AConcurrentCommandDoesNotSplitAnother`). A change of the coordinator in that time loses the reservation, and voters that
  are declared before any election have none; the limit holds then too.
