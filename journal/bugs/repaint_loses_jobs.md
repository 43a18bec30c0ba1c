# Readers in a repair loop lost jobs

Also reader_in_repair_loop_loses_output.

- **Found by** the model-run tests of known bugs and of the operator's tools.
- **Symptom:** readers on the lanes of a repaint loop gave 973-978 jobs for 1,000 bodies. One in a 70/30 loop gave 896 for 1,439.
- **Cause:** parts that only the model had sent around the loop waited for a sighting forever. Only a reader that no body
  can bypass released them, and only behind an inspection. From a share of 25%, a gate did not replace the sampling.
- **Fix:** every reader of a final loop releases them (996-999 jobs). In a percentage loop it recognizes them by its last 64 IDs.
  A branch that only returns to its split is a side branch at any share but the largest.
- **Tests:** `BranchTest.ReadersOnTheLanesOfARepaintLoopLoseNoJobs` and `ReadersInAPercentageLoopLeaveNoQueue`.
- **Cost:** 1.5 kB on such a reader. Each wrong sample still raises `entered` and `withdrawn`, because totals cannot fall.
- **Failed:** withdrawing after 30 overtakings left the queue full.
