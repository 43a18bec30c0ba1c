# Unsustainable edits and live changes were accepted

Scripts: `live_capacity_exhausts_memory`, `capacity_change_stops_commit`, `event_rate_check_bypassed`,
`edit_rate_check_ignores_live_changes`, `changes_through_two_nodes`, `unused_sink_refused_as_overload`.
Found by the model-run tests of stress, of the plant and of the known bugs.

- **Symptoms.** After a 200, commit stopped and nodes exhausted their memory. One harmless edit was refused.
- **Causes.** Only plant files had the limit on parts supplied at once, and even that limit was too high for one instant. A change was checked only if it was faster than the file. An edit ignored live changes, and a change ignored removals and other nodes. Any object without inputs counted as a source.
- **Fix.** `check_event_rate` includes the supply limit, removals, and wide lognormal distributions. `api/admin/sustainability.h` gives edits and changes the committed overrides and the pending changes of all nodes, and checks each later instant. A change is announced before its check, so of two concurrent ones at least one sees the other. A live burst pauses 250 ms after each 1,024 parts.
- **Tests.** `tests/end_to_end/api/test_sustainability.py`, `event_rate_test.cc`, `InputBoundsTest.LiveSourceFillsALargeBufferOverTime`.
- **Cost.** Each edit, and each change of a rate or capacity, queries all nodes and the whole plant (not measured). Conflicting concurrent changes may get 503. A large buffer fills at about 4,000 parts a second at first, and takes about 3 minutes for 200,000.
- **Failed attempt.** With a constant pause, a plant with a reader fell 8 s behind, because each part searches a longer directory. The pause now grows with the series.
- **Still unchecked.** An uncommitted change whose node has since stopped, and a change accepted while an edit is between its check and its switch.
- **Fixed since.** Both kinds of change are checked; see [rate_check_misses_pending_changes](rate_check_misses_pending_changes.md).
