# A refused `declare-lost` of two nodes had declared the first

- **Found by** a review, and reproduced by an independent model-run test.
- **Symptom.** With node 5 declared, `--node 6 --node 7` failed at the limit of two, and left node 6 declared.
- **Cause.** The command applied the limit only to its own nodes, and the coordinator to one node at a time.
- **Fix.** The command first applies the coordinator's rule to the status: its own and the declared nodes, without the evicted ones. Two concurrent commands can still interleave; the limit holds then too.
- **Test.** `test_refused_loss_declaration_declares_none_of_its_nodes`.
