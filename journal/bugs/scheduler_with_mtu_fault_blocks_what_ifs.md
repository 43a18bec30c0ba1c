# An MTU mismatch on the scheduler's node gave what-if requests 503 without end

- **Found by** a test of random link faults (`what_ifs_not_relayed --mtu`).
- **Symptom.** On a quiet plant the node stayed active and status was healthy, but its large replies never arrived.
- **Cause.** Only a recovery or a join checked the bulk lane.
- **Fix.** Any failed call on that lane starts probes. The link is reported if the peer answers pings, but no message of 9,000 bytes
  crosses the lane for 6 s. The probes are also relayed, so that the coordinator learns which end is faulty, and evicts it.
- **Test.** `LinkFaultTest.AFailedBulkCallEvictsTheFaultyEndOfItsLink`.
- **Cost.** At least two pings after a failed call; not measured.
- **Limit.** Nothing is reported while flow control limits ingest. The lane of a what-if's events has no probes.
