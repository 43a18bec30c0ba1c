# The backlog of a gateway outage stopped commit

- **Found by** an independent model-run test.
- **Symptom.** At the reference load on five nodes, the backlog of a 45 s outage of all gateways stopped commit for as long as they retried, and healthy nodes were evicted in turn.
- **Cause.** Each reading of a sealed segment closed that segment's time, and each such call scanned all open resends, of which a backlog leaves one for each sensor.
  A batch of 4,096 readings so blocked the protocol thread. That ended the epoch, and without commit no resend closed.
- **Fix.** The open resends are also indexed by time, so closing a time visits only those that it erases. In one run on a loaded machine, commit then stood still for at most 2.2 s, and no node was evicted.
  After an outage of 10 minutes, the lag stayed under 1.2 s for the 90 s that were observed.
- **Test.** `ResendPlannerTest.CloseTimeVisitsOnlyTheResendsThatItErases`.
- **Cost.** One set entry for each open resend.
