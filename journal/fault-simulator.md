# The deterministic fault simulator

**Problem.** The promises must hold for two arbitrary faulty machines, also during recovery. A trial on
real processes takes seconds, cannot be repeated, and almost never puts a fault into a window of a few
milliseconds.

**Options.**

| Option | For | Against |
|---|---|---|
| Only real processes with injected faults | Covers sockets and RocksDB | Few interleavings, and no replay. Built as well: the black-box checker. |
| Only a model | Exhaustive | Checks the design, not the code. Built as well: [model-checking.md](model-checking.md). |
| The real node objects on simulated devices, from a seed | About 0.1 s of CPU for 5.7 simulated seconds and 11 faults; exact replay | The protocol may use no thread, clock or I/O of its own |

The third found every bug in [simulator-findings.md](simulator-findings.md). Each seed runs in a forked
process, so that an abort or an endless loop fails only that seed. The profile is flat (23% libc, 10%
Protobuf, no function of ours over 2%), so we made seeds cheap by shortening timeouts and segments, not
by tuning code.

**Who counts as faulty.** The fault model says that a machine is faulty until its data has three copies
again. The simulator could look inside the nodes for that. It asks the public status instead, as an
operator would. That choice found a bug by itself: the status said "nothing is missing" too early.

**Wrong guess: random faults are enough.** The first 26,000 seeds showed no safety violation, and we
did not know whether to trust that. So we broke 21 rules on purpose. Of the first version's results,
six patches were missed in 5,000 seeds or "caught" only by an unrelated failure:

| Patch | Why random faults missed it | What we added |
|---|---|---|
| No fsync of the register | Power must fail between a client learning T and three syncs | Faults that wait for a new commit point; syncs of up to 25 ms |
| Trust a restarted replica; accept one of an old epoch | The old disk must still cover T, and both other replicas must be absent at that moment | A disk that loses only its last 1 to 64 ms, while its partners are cut off for half the grace period |
| Accept appends after the fence | An evicted primary must append within one round trip | Clients that sometimes act every 3 ms |
| Vote without reading peers; no fsync of sealed segments | Several of the above at once | Nothing specific |

That caught the first three patches. The last three still pass 10,000 seeds, so they are not in the
script. Spin detects the missing fence and the early vote. An append after the fence is nearly harmless in
the code, because the next primary is usually one of the replicas that took it. Nothing detects the missing
fsync of sealed segments, which needs all replicas of an LP to move at once, just before a power cut.

The unrelated failure is why the script now reruns each failed seed without the patch. Four patches
had all "failed" on seed 1258, which was a real bug of the unpatched code.

**A passing seed proves no fix.** A fix changes messages, and so every later random draw. We first
believed a livelock fixed because its seed passed, but the seed passed on that commit without the fix
too. We then applied the fix to the failing commit so that it acted only after the stall had begun.

**Mistakes of the simulator itself**, in its first 100 seeds (19 failed, none from the protocol's safety):

- Added nodes could not be answered. The real handshake announces the sender's address; the simulated
  one did not.
- A memory budget of 256 KiB left the engine 4 KiB of log, so it committed about 30 events per round
  and fell behind for good. The small budget is now 1 MiB.
- The wait for a status gave up after 1 s, while a stopped cluster answers after 1.5 s.

**Scale.** 250 and 1,000 simulated nodes passed at the first attempt (4 and 8 seeds; 1,000 nodes take
about 38 s of CPU and up to 2 GB per seed). The median node handled 230 frames/s at 250 nodes and 241
at 1,000. What grew linearly on one node was a whole-plant query (one request per LP), the cold start
(one join request per node) and each write of the control state. The simulator charges nothing for CPU
or packets, so it missed what real machines then showed: the cost of pings, and recovery steps that
outlast the failure timeout.
