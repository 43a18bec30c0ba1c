# A change during a job put the OEE outside 0 to 1

- **Found by:** the model-run test of what-ifs.
- **How it showed:** `oee` ranged from -1.5 to 4 after a change of `cycle_time`.
- **Cause:** The job in progress was valued at the new cycle time, or at 0 after a removal, although it keeps
  its time.
- **Fix:** A `StartedJobRecord` keeps that job's ideal time. A removal freezes the ideal time, like the time
  on shift.
- **Test:** `OeeTest.JobInProgressKeepsItsCycleTime`, with a second test for removal. It failed before the
  fix.
- **Cost:** A new record kind in model version 4. Speed not measured.
