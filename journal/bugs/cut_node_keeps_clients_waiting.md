# A node without a quorum kept its clients waiting

- **Found by** an independent model-run test on 80 machines.
- **Symptom.** Gateways that wait 1 s for a node could still reach a zone that was cut off, and the lag reached 8.8 s. Planners that try the nodes in order waited 21 s.
- **Cause.** The nodes of a cut zone answer each other, so they counted as connected for 5 s. Even after that, a request was retried until its timeout of 2.8 s.
- **Fix.** `QuorumMonitor` sends a node's failure reports and requests to join. If three control nodes leave them unanswered for `failure_timeout`, the node is not ready.
  It then fails every request that waits for the audit log or for a token's lease, reads of a what-if, and each batch of readings that has waited for one heartbeat, 30 ms.
  The first report follows a cut by up to three heartbeats, so a request that is in progress at the cut gets its 503 after about 390 ms.
- **Not chosen.** To refuse after a time without waves would also refuse in every long failover, when waiting is the client's best choice. To ping the control nodes when waves stop would
  send them one call from each node during an election. To refuse a batch without any wait made the loop of a test that retries at once spin, and refused batches that a quorum was about to decide.
- **Tests.** `ZoneReturnTest.ACutZoneRefusesReadingsAtOnce` and `test_node_without_quorum_refuses_readings_and_what_ifs`.
  Four scripted tests needed a request to wait in a node without a quorum. They now get such a request by stalled disks, a shorter cut or a request just before the cut heals.
- **Cost.** While three control nodes are down, readings without a watermark were accepted if their log had a quorum. Now they get 503 if that takes over 30 ms.
  A node that holds no LPs and whose parents are cut off with it sends no report, and notices the cut only after 5 s.
