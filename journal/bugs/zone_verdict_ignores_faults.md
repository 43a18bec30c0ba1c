# Status called the loss of a zone survivable when it was not

- **Found by:** an independent model-run test.
- **Symptom:** After the first restart of a zone adoption, `cluster wait` called every zone's loss survivable, and the
  loss of the zone with three voters then destroyed committed history. With the link between one room and the
  tiebreaker cut, the loss of the other room stopped commit. With `failure_timeout` 3 s, `cluster wait` returned while
  a voter was frozen.
- **Cause:** The verdict used only the zones that restarted members had announced, and counted every voter that the
  coordinator reached on any route. `cluster wait` observed status for a constant 1.25 s.
- **Fix:** Each node reports what only it can see (`ZoneRiskMonitor`): a member whose zone contradicts the node's
  file, a link that has been relayed for 3 s, and a voter's full disk. The voters ping each other once a second,
  because a link between two zones that do not coordinate is otherwise unused. The coordinator adds a voter's wrong
  clock. `cluster wait` and `drain` observe status for three times `failure_timeout`.
- **Test:** `ZoneLinkFaultTest.ARelayedLinkIsARiskWhicheverZoneCoordinates` and `AFaultyVoterThatRespondsIsARisk`;
  `test_running_cluster_adopts_zones` and `test_wait_outlasts_the_failure_timeout_of_a_voter` in `test_zones.py`.
- **Cost:** 20 pings a second in a cluster with zones. Any relayed link counts as a risk, also one for which another
  relay would remain.
- **Not chosen:** A risk whenever only some members have a zone: a tiebreaker needs none. A risk whenever two files
  differ: after a replacement, only the new machine has the new file, so the member that started later counts.
