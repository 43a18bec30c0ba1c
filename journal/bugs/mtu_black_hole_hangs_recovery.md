# A node that answers pings but transfers no tail stopped the cluster

Scripts: `mtu_black_hole_hangs_recovery`, `one_way_cut_hangs_recovery`, `failed-tail-transfer-blocks-recovery`.

- **Found by** the model-run tests of commit and of storage.
- **Symptom:** with an MTU mismatch, a stateful firewall or a descriptor limit on one node, commit stood for the whole fault. Status named nobody.
- **Cause:** tails travel on the bulk lane, but pings and probes were small and used the live lane. Recovery repeated its calls without limit,
  and its timeout repeated the epoch with the same members. A join ended the working epoch although the node had failed to connect.
- **Fix:** while a recovery waits for a bulk call, it pings that lane with 9,000 bytes each way. After 3 s of silence, or 20 s of failures of
  any call, the link is broken at once. A joining node pings its future partners the same way, and stays out if one is silent. A broken link needs probes on
  both lanes to return. Status names it.
- **Tests:** `LinkFaultTest.ANodeThatCannotTransferATail…` and `…ANodeWithoutBulkLanes…`, `tests/end_to_end/faults/test_partial_faults.py`, and the simulator's `bulk lane cut`.
- **Cost:** new wire messages. A recovery whose transfers end within 0.5 s sends nothing more. A link that needs over 3 s for one page counts as broken.
- **Rejected:** marking a link for a failed prefetch. Its timeout of 1.2 s also expires on a busy source, and a drain would then evict a healthy node.
- **Found by the new fault, in 3 of 8,000 seeds:** such a node may have the only copy of a tail, or be an empty voter that a cold start must read.
  Both transfers now use the live lane after the bulk lane has failed.
