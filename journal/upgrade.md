# Upgrading without stopping nodes by hand

**Problem.** Every release changed the wire or the model version, so an operator had to stop all nodes, install, and start them. Nothing checked
the new program before the old one was gone.

| Option | Assessment |
|---|---|
| A rolling upgrade with both protocols and both handlers | No stall, but every release would ship its predecessor. Not built. |
| A second process loads the plant, and takes over | Saves the start, which is nearly all of the stall. But the process ID changes under systemd and under `cluster up`'s lock file, and two plants are in memory. Not built. |
| **Check in a child process, then `execve`** | The supervisor notices nothing. To the protocol it is a power cut, which is already tested. |

With the reference plant and load on five nodes of a busy 32-core host, commit stalled for 1,466 and 1,736 ms in two runs
(`bench/main_job.py --upgrade --feed-options=--allowance=500ms`). In the second, a node took 1,694 ms from `execve` until it had loaded the plant and its disk.

**All or none.** The command could end between two of its requests. So each upgrade has a random ID, which a node that has switched puts into the
first frame of its connections. A node that has passed the check for that ID switches when it sees it, also if it refuses the connection's wire version.
Triggering on the peer's version instead would be wrong: a node that merely restarts after the installation would start the upgrade before the checks had ended.

**A machine that fails in the switch.** A cold start awaits every disk, since any two may be old. A process that has only replaced its program has not lost its disk's
state. So if at most two nodes did not switch in that way, the absent ones can be declared lost within the fault model, and the command does so after 10 s.
Teaching the protocol which disks are current would remove that wait and the copying, but adds a second kind of cold start for a rare case.

**Testing a new model version.** `twinwarp_next_model` links two other functions, which return the next wire and model versions. Its migration changes no state, but the
switch, the sealing at it and the checks of versions are those of a real release; `test_stored_cluster.py` has real migrations. A second full build would have cost
minutes of CI. The checker keeps `twinwarp_next`, with only another wire version, because it also changes back.
