# Each unaccounted part subtracted a job from the OEE

- **Found by:** the model-run test of recorded requests.
- **How it showed:** `oee` was 0.06 instead of 0.42 behind scrap that no sensor reports.
- **Cause:** The job count subtracts unaccounted parts from the scrap count. Since model version 3 they are
  withdrawn, not scrapped.
- **Fix:** `offset_unaccounted_part` cancels the subtraction in the station's `IdealTimeRecord`.
- **Test:** `OeeTest.UnaccountedPartsSubtractNoJobs`. It failed before the fix.
- **Cost:** One record on such a station. Speed not measured.
- **Rejected or left:** Changing the formula would have changed the OEE of stored history.
