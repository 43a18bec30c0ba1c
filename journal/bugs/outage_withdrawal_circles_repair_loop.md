# Corrections circled loops

Also silent_counter_in_loop_stalls_commit.

- **Found by** the model-run tests of the plant and of the operator's tools.
- **Symptom:** one reader outage before a percentage loop shipped 151 bodies instead of 23, and commit stood for 12 s.
- **Cause:** withdrawals and probes followed any link until a hop limit of up to 4,096. Each lap withdrew the jobs again.
- **Fix:** a depth-first search ranks the objects for each direction, and a correction only moves to a higher rank.
  That covers withdrawals, silence and level probes, and reference counts.
- **Tests:** `BranchTest.WithdrawalLeavesALoop` and `CorrectionsReachTheSinkAndVisitNoObjectTwice`.
- **Cost:** two searches when a plant is loaded; not measured. The extra laps of a withdrawn part stay counted as jobs.
- **Rejected without building:** the distance to a sink as the rank, which cuts off the longer of two lanes.
