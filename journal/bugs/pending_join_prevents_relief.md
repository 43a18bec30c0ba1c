# A pending join kept a frozen disk from being relieved

- **Found by** the model-run test that records clients' requests.
- **Symptom:** a frozen disk and a short pause of another node stopped commit for 31 s.
- **Cause:** `needs_new_epoch` returned for the node that could join before it relieved anybody. The join waited for the recovery, and that for the frozen disk.
- **Fix:** degraded nodes are relieved first, also during a planned move.
- **Test:** `DiskSpaceTest.APendingJoinPreventsNoRelief`.
- **Cost:** none known.
