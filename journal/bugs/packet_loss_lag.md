# Packet loss took the lag above 2 s

- **Found by** an independent model-run test of the known bugs.
- **Symptom.** With 10% loss between five idle nodes, the lag was over 2 s for 35 to 48% of the time, with about 80 epochs in 45 s.
- **Cause.** TCP waits at least 200 ms for a lost packet, and twice as long after each further loss. That delays the waves, and exceeds the silence timeout.
- **Fix.** Connections between nodes set `TCP_RTO_MIN_US` to 10 ms, and `TCP_THIN_LINEAR_TIMEOUTS`.
- **Test.** `TcpNetworkTest.BothEndsRetransmitWellWithinTheSilenceTimeout`.
- **Cost.** Links with much jitter may retransmit needlessly; not measured.
- **Left.** Linux before 6.15 lacks the first option, and keeps the lag.
- **What failed.** We first blamed the failure detector, and meant to back it off. Four times its timeout did not help. Each figure is one run of 45 s on a loaded machine:

| Minimum timeout | Linear | `failure_timeout` | Highest lag |
|---|---|---|---|
| 200 ms | No | 1.2 s | 3.2 s |
| 200 ms | Yes | 0.3 s; 1.2 s | 3.2 s; 3.3 s |
| 20 ms | No | 0.3 s | 2.0, 2.3, 2.3 s |
| 20 ms | Yes | 0.3 s | 1.6 s |
| 10 ms | Yes | 0.3 s | 1.2, 1.4, 1.5 s |
