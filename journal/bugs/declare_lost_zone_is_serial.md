# `declare-lost --zone` took 1.6 s for each node

- **Found by** an independent model-run test: 126 s for a zone of 80 nodes, during which commit stood still.
- **Cause.** The check and the declaration each wait for a probe of their node, and the command sent them in turn.
- **Fix.** Up to 64 requests run at once. The same zone takes 8 s, in one run.
- **Test.** `test_loss_declarations_do_not_wait_for_each_other`.
