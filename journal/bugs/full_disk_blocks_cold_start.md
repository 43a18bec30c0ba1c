# One full disk kept a restarted cluster stopped

- **Found by** the model-run test of scale.
- **Symptom:** after a restart of all nodes nothing committed, and status advised declaring the four healthy control nodes lost.
- **Cause:** a cold start reads all five voters, and each reply waited for a write of the caller's generation. The failed write closed the node
  within milliseconds of each start, so its tails could not be read either.
- **Fix:** a voter that does not vote yet keeps that generation in memory. It stores it before it votes, and after a restart learns it again from its peers;
  `spec/register.pml` already forgets it at every restart. Such a voter also asks its caller at once, before that one's first write. A node whose write fails
  on a full disk keeps answering, like one with a stalled disk, until it has read a commit point, for up to 30 s.
- **Tests:** `DiskSpaceTest.AColdStartReadsAVoterThatCannotWrite` and `test_a_cold_start_reads_a_disk_that_takes_no_write`.
- **Cost:** a field on the wire. The first failed write of a process closes the node one read of the commit point later.
- **Rejected:** a file that reserves space. The program that filled the disk would take the space once it is released.
- **Not covered:** a read-only file system, on which the database does not open. It counts as an absent machine.
