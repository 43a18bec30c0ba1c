# A paused node executed abandoned requests

Scripts: stale-settings-request, stale-order-request, stale-live-change, stale-source-delete (the model-run test of the
client record); stale_drain_request, stale_loss_declaration (the model-run test of leads).

- **Symptom.** A request timed out at a paused node. The client repeated it elsewhere and later reverted it. The node resumed
  and executed it: an old `retention` deleted history, a cancelled order returned, a hold ended, a drain was undone.
- **Cause.** Only line protocol checked a request's age, no route checked the connection, and the coordinator took any command.
- **Fix.** `handle_guarded_request` refuses every modifying request, except readings, whose connection is closed or that may have
  waited over 1.5 s in a suspended node. The check is repeated after the node has a token from the coordinator: a `CommandFence`
  for settings, drains and closes, and the time for orders and changes. An edit repeats it before each poll.
- **Tests.** `test_abandoned_requests_do_not_undo_later_ones`, `test_request_on_a_closed_connection_has_no_effect`,
  `StaleNodeTest.ADelayed*`, `FenceTableTest`.
- **Cost.** One more round trip for each command (not measured), and new messages. A client that half-closes its connection gets
  503 for these requests, and so does any client for up to 1 s after a long pause.
- **Rejected on paper.** The epoch alone as the fence: a drain and its undrain, or a close and a new hold, fit into one epoch. The
  age check alone: a node can pause after it, and a cut link delivers a command late.
