# A frozen disk kept a restarted scheduler from finishing what-ifs

**Found by.** The model-run test of the fixes for what-ifs and requests. What-ifs stayed `running` beside one relieved
control node.

**Cause.** A node answered each request for its index only after its pending writes. A restarted node accepts final
records only once it has the index of every participant.

**Fix.** Only a fence, which needs just a majority, waits for pending writes. Other readers need the promised epoch and
the acknowledged records, and those are in memory.

**Test.** `ScenarioRepairTest.RestartedSchedulerFinishesWhatIfsBesideAFrozenDisk`.

**Cost.** None known.
