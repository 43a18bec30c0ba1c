# A replaced machine splits the cluster

Scripts: `replaced_voter_splits_cluster`, `two_former_voters_split_cluster`, `superseded_voters_stop_cluster`.

- **Found by** the model-run tests of open leads, of identity and of scale.
- **Symptom.** A former machine ran again, and a partition followed. Both sides committed, and 100 to 155 acknowledged readings vanished.
  Separately, two voters that were superseded at once by dead incarnations waited for a dead fifth node.
- **Cause.** A superseded voter took a higher generation and counted itself, so two peers sufficed. That assumed that the other process
  was dead. Reads of the commit point compared no generations at all.
- **Fix.** Each voter keeps a voting record: the generations that were announced to it, without those that it only heard of. A
  superseded voter resumes with two peers only if none of the three records shows a successor of any of them. Those peers may be
  superseded themselves, which ends the stop. Otherwise it needs three voting peers. Reads check crash vectors.
- **Tests.** `spec/identity.pml`, the simulator's "duplicate machine", `VoterTest.NeedsThreePeersIfOneOfTwoKnowsAnotherProcessWithItsIndex`,
  `CommitReaderTest.DoesNotCountAVoterThatAnotherProcessHasSuperseded`, `IdentityTest.TwoVotersResumeAfterGenerationsThatReachedOnlyOnePeer`.
  With two duplicates and four rejoins, one search with hash compaction found no violation in 42.7 million states.
- **Cost.** With two control nodes dead, a voter stays out if one of the other two has seen a later process of its index: that process could be
  voting with the dead ones. `AnElectionTellsAVoterThatItIsSuperseded` expected the opposite, and now has a node that does not vote reveal the
  generation. A reply to a read is about 105 bytes larger; the speed was not measured.
- **Rejected.** Refusing replaced disks alone misses clones. Always requiring three peers stops a cluster with two faults.
- **No fix exists** for a clone of a process's memory, which has the same incarnation.
