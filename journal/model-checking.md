# Model checking the register and recovery

**Problem.** Some violations need two lost disks and a particular order of five replies. The simulator
reaches such orders rarely, and cannot show that none exists.

**Choice.** Spin, because Debian has it and it needs only a C compiler. There are two models, and each
treats the other as atomic; one model of both was not tried. A request and its reply are one step whose
result may be used at any later time. That covers delay and loss without message queues.

**Fitting recovery into a test.**

| Version of `recovery.pml` | States | Time |
|---|---|---|
| First draft | over 23 million | stopped after 60 s |
| The last epoch only collects reports | 64.0 million | 115 s, hash-compacted |
| No stored copy of each old disk; no restarts with a current disk | 6.3 million | 9 s, hash-compacted |
| Next replicas may report, as the code came to allow | 13.5 million | 25 s |
| Only valid next replicas report | 6.8 million | 12 s |

A restart with a current disk only disables steps, so leaving it out loses no violation. An old disk is
now "whatever the first epoch's primary wrote", which is more than any real disk held. The register has
5.4 million states and takes 15 s.

**Result.** Neither model violated an assertion, so they found no bug. Their value is in the 17 rules
that can be removed: each removal gives a violation within seconds. Crash vectors, and the promise that a
rejoining voter copies from its peers, are checked only here.

**A check that passed for the wrong reason, almost.** One removal was a syntax error. The test noticed only
because it requires the words "assertion violated" and not merely a failure.

## Models that could not see the grace-period loss

**Problem.** An independent check lost 100 of 100 acknowledged readings after a power cut, while both models
passed. The recovery model let the primary proceed if `COUNT(damaged_nodes | absent) <= 2`, and the register
model tried a cold start only from sets of three intact disks. Both guards read which disks were intact, which
no node knows, so they held by construction exactly when the code's timeout guessed right.

**Change.** Protocol steps now read only a node's state and its replies, and `faulty` appears only in fault
steps. There is no clock, so a grace period is the same as no wait at all. The old rules are now
`BROKEN_REJOIN_FROM_THREE_DISKS` and `BROKEN_RECOVER_FROM_ANY_VALID_REPLICA`, and Spin finds each loss in
under 4 s.

**Fitting it into 2 GB.** The machine was busy, so the state counts say more than the times.

| Attempt | States |
|---|---|
| Recovery: two disk losses and a declaration in one search | over 18 million, out of memory |
| Split into one loss with a declaration, and two losses after a lost machine's repair | 5.4 and 9.2 million |
| Register: power loss, two disks and two declarations, with epoch 2 running afterward | over 19 million |
| Coordinators end at the power loss and promises are normalized | stopped after 100 s |
| Also split into disks and declarations | 0.6 and 0.07 million |
| Register: a third fault at any time after a repair | over 19 million |
| The first faults precede epoch 2 | 2.7 million |

After a power loss, a voter with an intact disk reads its peers in one step. Only voters that lost a disk
interleave their replies with other steps.

**What the models showed.** The new rules hold. But reading all control nodes is safe only with the status's
meaning of "repaired". If a machine counted as repaired as soon as it voted, this would lose a commit point that
is on voters 0, 1 and 2: 0 and 1 lose their disks; 0 reads the old disk of 1; 1 recovers from 2, 3 and 4; 2 loses its disk; 0
reads 2, 3 and 4, and votes without the value; 2 recovers from 0, 3 and 4. The reply of 1 stays current, because
finishing a rejoin raises no generation. The status also requires an epoch that was activated after the fault,
and that write supersedes the value. `BROKEN_REPAIR_WITHOUT_NEW_EPOCH` keeps this dependency visible.

**A removal that went unnoticed at first.** `BROKEN_INSTALL_AFTER_RESTART` passed, because the model sent every
replica all readings, while the code sends only what the replica's report lacked. A rule whose removal changes
nothing shows that the model is kinder than the code.

**Not modeled.** Generation counters are one bit for each voter, so the models could not find the stale
generation in [simulator-findings.md](simulator-findings.md). That was a liveness bug in any case. Sealed
segments are not modeled either.

## Tentative history, prefetch and gaps in the log

`recovery.pml` had fallen behind three changes of the code: history that is written before its commit, readings that are
copied before a drain, and the append-only log. Each has its own search:
`CASE_TENTATIVE_HISTORY`, `CASE_PREFETCH` and `CASE_LOG_GAPS`. They found no fault in the code. Each has a `BROKEN_` variant
that removes its rule, and the search fails for each.
