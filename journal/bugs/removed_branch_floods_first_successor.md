# A removed branch's share went to the first successor

Script: `removed_branch_floods_first_successor`.

**Found by.** The model-run test of what-ifs and the plant model. A branch with the share 0 got 2,927 of 6,000 parts,
and one with 10% got 54%.

**Cause.** A part that drew a successor out of service took the first free one.

**Fix.** `percentage` and `round_robin` select among the successors in service. If none of them has a share, the first
free one takes the part.

**Test.** `OtherBranchesKeepTheRatioOfTheirShares`.

**Cost.** Such a selection takes time for each successor; not measured.
