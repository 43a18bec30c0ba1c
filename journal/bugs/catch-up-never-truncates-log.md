# catch-up-never-truncates-log

- **Found by** the model-run test of storage.
- **Showed** as a log of 96 MiB, and a full disk, in a catch-up while quiet LPs got current readings.
- **Cause:** a tail was logged again only once it had sealed as many readings as it kept. Until then it held the records of all LPs in the log.
- **Fix:** it is also logged once the log has grown by 64 bytes for each unsealed reading of the node. The script's log now peaks at 10 MiB.
- **Test:** `ReplicaDurabilityTest.UncommittedReadingsDoNotPreventTruncation`.
- **Cost:** a catch-up writes uncommitted readings more often; not measured.
