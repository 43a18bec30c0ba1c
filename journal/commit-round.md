# The commit round on real machines

**Problem.** Commit lag is the gateways' floor (flush interval plus allowance) plus one to two round
times: a commit point is one round old when it appears, and is shown until the next. On loopback a round
takes a few milliseconds and nothing here matters. On 80 one-core machines the first run had 15 rounds/s.

**Roofline.** With a 2 ms round trip, a tree of depth 2 and 1 ms syncs, a round needs about 4 ms for the
wave, 7 ms for the commit batches and 3 ms for the register. But a packet costs these machines about 100 us
of CPU in the kernel and the tunnel, several times what twinwarp spends on it, and each step waits for the
slowest of 80. So the count of packets, not of instructions, is what we reduced.

| Change (80 machines, reference load, floor 155 ms, no what-ifs; one 40 s run each) | p50 | p99 |
|---|---|---|
| First run | 297 ms | 486 ms |
| No pings where other traffic shows liveness ([failure-detection](failure-detection.md)) | 223 ms | 304 ms |
| The register write overlaps the next round; a round commits what its first wave shows final; reads ask only a quorum; watermarks share packets with reports. Floor 145 ms from here. | 214 ms | 266 ms |

The four changes of the last row were not measured separately, and 10 ms of their gain is the lower floor.
One connection for both directions, which came next, is in [transport](transport.md).

**C moves on before the commit point reaches it.** The starting design held C still until then, so that few
readings would wait in the closed interval. With partial commits that cost a whole round for each
straggler that crossed nodes. C is now bounded only by the sources and by T + 5 s.

**Considered, not built.**

- *One directive for a commit batch and the next wave.* By our estimate the lag is the same as with the
  overlap above, for half as many syncs again.
- *One pass.* Nodes would write a tentative batch through C with their report, saving the second descent:
  about 15 of 250 ms. But a replica's `covered_time` would no longer prove that its history is final, so the
  register would have to name the pass, and recovery and its specification would change. This is the next
  step if the cluster's own share must fall below 50 ms.

**Where it ended.** Three other sets of 80 machines gave a p99 of 244 to 348 ms with later builds, with or
without planners, so the set of machines matters more than our last changes. The 250 ms target is missed. The
gateways could give 5 ms more, since 0.08% of a permitted 0.2% was refused, but that is not the cluster's gain.

The round was later replaced: see [commit-trace](commit-trace.md) and [write-ahead-commit](write-ahead-commit.md).
