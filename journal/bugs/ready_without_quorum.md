# Nodes were ready, and one was coordinator, without a quorum

- **Found by:** the model-run test of the operator's tools (`ready_without_quorum`), and that of the model
  (`no_coordinator_alert_stays_silent`).
- **Symptom:** With three dead control nodes, `/readyz/ingest` answered 200 and `twinwarp_coordinator` stayed
  1.
- **Cause:** Readiness needed only responsive peers, and the gauge only the last known configuration.
- **Fix:** A node is ready only if it got a directive within 5 s plus `round_interval`, and the gauge needs
  readiness.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_no_node_is_ready_or_coordinator_without_a_quorum`. It
  fails on 37eeff9.
- **Cost:** While waves stall for that long, no node is ready, and what-if scheduling treats it as
  disconnected.
