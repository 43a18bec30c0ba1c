# Added nodes did not relieve a cluster with full disks

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** Five nodes had filled their disks, and three empty ones were added, as the runbook says. Commit and ingest stayed stopped, and no old disk freed anything.
- **Cause.** A circular wait. The new placement gave two full nodes some LPs that they had no space to copy, and a node released former history only once no LP lacked a copy.
- **Fix.** Once a second, a node whose disk is nearly full asks the current replicas of its former LPs. It deletes the segments of an LP once all three have its history, verified and durable, in the same epoch.
- **Test.** `DiskSpaceTest.ANodeWithoutSpaceForOneLpDelaysNoReleaseOfAnother`.
- **Cost.** One call a second to each such replica, only while the disk is nearly full.
- **Rejected.** Listing the incomplete LPs in the waves would enlarge every report during any repair.
