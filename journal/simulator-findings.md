# Bugs that the simulator found

A seed identifies a schedule only for the commit before its fix, which is named by its subject. The first
run of the protocol passed 399 of 400 seeds once the simulator's own mistakes were fixed. No seed has
shown a state that differs from the replay of its history. Most bugs were in membership, which is the part that "affects only
availability". But a stall that outlasts `max_hold` refuses readings, and a wrong status invites a third fault.

## Lost or refused data

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 28246 | A history segment had no copy | Between an activation and its first wave, the status showed `missing_segment_count` 0. The simulator, like `drain` and the rolling restart, took that as repaired and erased the only holder. | *Do not report zero missing segments before they are counted* |
| 2026991 | An acknowledged reading was lost | Two healthy nodes were evicted, which left too few for an epoch. They still reached their peers in the old epoch, so they never asked to join, and only joining nodes were probed. After the grace period they counted as faults, and an LP was recovered from one old disk. One seed in 100,000. | *Probe evicted nodes while no epoch can start* |
| 776, 1305 | A holding source got `too_late` | Each epoch makes every node repeat its last watermark. A few epochs in a row looked like a series that advances below the maximum, so the source "had a wrong clock". | *Tell a wrong source clock from repeated old watermarks*: the series must advance in real time |
| 2349 | The same | Two recovered nodes used up the quota of relieved nodes, so a node with a full disk stayed a primary until the holds expired. | *Count a node that fails each recovery as absent, and let relief follow impairment* |
| 44669 | The same | With too few active nodes, the lowest relieved index was recalled, which had the full disk. | *Use an impaired node as a reserve only if no other is left* |
| 10568 | A current reading got `too_far_ahead` | A cold start took the median of four clocks, of which two were hours behind. | *Keep two wrong clocks from moving the cluster's time*: the time moves only as far as the samples bound the median of all five |

Review found one more before the first run: a former replica could drop its tail while the segments
sealed from it were unsynced ([epochs-and-recovery.md](epochs-and-recovery.md)).

**[Fixed later](bugs/clocks_wrong_in_turn_commit_future.md).** In seeds 2065633 and 3000748 the commit point passed the true time. At most two clocks were
wrong at once, but a third had been wrong less than 2 s earlier, and its sample still counted. Dropping a
sample when its voter stops answering would narrow that window, not close it.

## Commit never resumed

All but one need a cut between some nodes only, which isolation tests never produce.

| Seed | Cause | Fix |
|---|---|---|
| 256, 905 | After a power cut, a node that the coordinator reached but a primary did not was readmitted and evicted 228 times. Each time its grace period restarted. | *Count a node that fails each recovery as absent...* |
| 3036 | Our first fix covered only broken links. A node that crashes on each write to a full disk did the same. | The grace period runs from the first eviction since an epoch last started |
| 8035 | The same end of a broken link was always evicted, and it had the only copy of an LP. | *Evict the other end of a broken link when recovery is blocked* |
| 100721 | The healthy end was evicted, and the other had a full disk. | *Evict the impaired end of a broken link* |
| 1013725 | One node was cut from six peers, but each epoch showed only one of those links, so its healthy peers were evicted in turn. The backed-off failure timeout then outlasted the window for a second complaint. | *Weigh earlier broken links when choosing an end to evict* |
| 20877, 22891 | A coordinator that reached a quorum, but no replica of some LP, kept its role. | *Resign when absent nodes block recovery past the grace period* |
| 23164 | A primary's complaint was about the very link that it needed to reach the coordinator. | *Relay complaints through another control node* |

## Anti-messages that never catch up

Seed 1258: a what-if made no progress. Its trace showed one part circling the plant's rework loop at a
single instant, at zero-delay depth 7,000. The part was a speculative one. Its anti-messages followed
at the same one hop per round and rolled each object back, so on each lap the wrong event found a finished
part to push on. Only the depth limit of 65,536 would have ended it. No time window helps, because time
does not advance.

| Option | Result |
|---|---|
| What-ifs execute nothing in every 16th round without GVT progress (*Let anti-messages catch up with a wrong zero-delay chain*) | Fixed seed 1258. Removed again. |
| The engine holds a received event of depth 128 or more until its next GVT report (*Defer deep zero-delay events...*) | Covers every engine. Kept. |

**Wrong guess.** We chose the first because we reasoned that on the live timeline, network jitter makes
the gap a random walk that soon closes. But an anti-message and the next lap's event travel in the same
batch, so jitter delays both equally. Seed 107112 then stalled commit for over 60 s, with 1.2 million
events undone; with the second option it undid 50,000 in all. A legitimate chain that deep now pays one
wave for each further hop between nodes.

## Fresh seeds on bc0f610

Of 100,000 fresh seeds (3,000,000 to 3,015,999 and 4,000,000 to 4,083,999), 99,996 pass, and none loses data
or gives a wrong answer. Three fail by the stale clock sample above. In seed 4047995 the commit point stalls
while its last faults remain: the coordinator evicts nodes 2 and 4 in turn, and no epoch starts. That one is
not fixed.

## After a power loss with any boot order

None of these lost data. The first two kept a cluster stopped although everything that it needed was there.

| Seeds | Cause | Fix |
|---|---|---|
| 7 of the first 1,000 | While no coordinator serves them, a node's calls take turns in one queue. A blocked coordinator refuses commit-point reads and holds, but serves the status and `declare-lost`. Under client load those two timed out behind the others, so nobody learned which machine was awaited. | *Let status and declare-lost reach the coordinator of a stopped cluster*; `StatusAndDeclarationsOvertakeTheCallsThatAreRefused` |
| 214, 1436, 1964 | A rejoining voter knew a higher generation of a running peer, which an earlier incarnation had announced. It never counted that peer's reply, and its own replies made proposers discard that peer's grant too. Only an accept request told a voter of such a generation, and no election got that far. | *Tell a voter of its higher generation in rejoin requests*; `RejoinsAboveAGenerationThatARejoiningPeerKnows` |
| 6002808, seen in its trace | `holding_commit` kept the longest error of a search, so it went on naming a control node that had been back for 30 s. | *Stop naming nodes that have returned*; `TheStatusStopsNamingAControlNodeThatHasReturned` |

## A small engine budget under the gate model

With gates, the plant model's events became larger, and seeds with `memory_budget` 1 MiB began to fall behind: 7 of
10,000, and seed 1399. At its budget the engine executes 20 to 60 events and then waits for a commit to free
them. The next round then waited for `round_interval` (63 to 92 ms in those seeds), however large the backlog was.
*Do not pace commit rounds while catching up* fixed seven of the eight; `RoundIntervalDoesNotLimitCatchingUp`.

**Not fixed.** In seed 7006264 the rounds run back to back, but each needs about 40 ms for its syncs and commits
about 60 events, or 9 ms of plant time. The lag passes 2 s without any fault. That load is more than this budget can
carry. A partial commit also waits up to 100 ms although the GVT has stopped; we left that alone, because committing
sooner would add syncs to the normal case. Seed 8008387 looks alike: a new source's first request waits for a closed
time to be committed, so its watermark keeps the backlog below 1 s and the rounds stay paced.

## A what-if lost after a repair

In seed 8000513 a scenario was on three control nodes. One lost its disk, and the status showed it as repaired. The
stores compared their indexes with one peer a second, so it had not copied the record when the other two disks failed.
*Compare the scenario stores at the start of each epoch* shortens that window from seconds to a few round trips and
syncs. It does not close it: for that, the status must count missing scenario records as it counts segments. The change
has no scripted test, because the scripted cluster runs no scenario service.

## 300,000 seeds on separate machines

Seeds 5,000,000 to 5,099,999 at `2730c26` had 63 failures.

| Count | Cause | Outcome |
|---|---|---|
| 25 | "History has no such reading". All had retention and a version switch: the check read its archive before the longer segment after the switch was sealed. | A mistake of the check. With only that wait changed, the same 25 schedules pass. |
| 30 | A drain took the lag past 2 s. | The check now drains one node at a time with 512 MiB; see [fault-simulator.md](fault-simulator.md). Overlapping drains and large tails have no lag check since. |
| 1 | `too_far_ahead` for a current reading (5098994). A node's first directive was delayed by 2.3 s, and it then became the coordinator with that time. | A time counts only if the previous directive bounds its delay. |
| 2 | An accepted what-if was lost, as above. | A restarted control node now counts its missing records as missing segments until it has read every responsive peer. |
| 2 | The simulated operator was too slow, partly because only control nodes named the awaited voters. | Every node names them. |
| 1 | A segment had no copy (5063552). Two machines had stopped early in a power loss, and a third lost its disk. | Three faults. The budget now counts early stops. |
| 1 | Catching up was paced by `round_interval`. | Fixed, as above. |

Seed 214 then stalled a running cluster with two faults: an old disk revealed a higher generation of a
healthy voter, which stopped voting and needed three voting peers. We first designed a change of generation
without a pause in voting, and dropped it because an unconfirmed generation can mask a later restart. Such a
voter now counts itself, since it has forgotten nothing, and generations start from wall-clock, which makes the case
rare. Two such voters at once, beside two faulty machines, stopped the cluster until [the voting records](bugs/replaced_voter_splits_cluster.md).

Seeds 6,000,000 to 6,199,999, with all but that last fix, had 24 failures, of which none is fixed:

| Count | Failure | Analysis |
|---|---|---|
| 21 | The healthy lag passes 2 s (20), or a backlog is not caught up within 60 s (6134025). | They look like the small engine budget above; we did not trace them. |
| 2 | A holding source gets `too_late` (6093783, 6169971). | In 6169971, 5 s after a power loss, while its backlog is committed. The cause is not known. |
| 1 | A segment has no copy (6080107). | Two machines stopped early, an upgrade cut the power, and `is_history_complete` then saw no running node and let a third disk be old. Probably three faults, and so a mistake of the simulator. |

## Other runs of fresh seeds

| Run | Result |
|---|---|
| `--seed 8000000 --count 10000` at commit `9d44865`: 116,000 faults, 1,989 declarations, 8.5 million readings, 2,672 what-ifs | 9,997 pass. One failed by a mistake of a simulated source. One lagged with the small engine budget, and one lost a what-if that a repaired node had not copied yet. |
| `--seed 9000000 --count 7000` at commit `3a950ce` | All pass. |
| `--nodes 250 --count 4` and `--nodes 1000 --count 8` at commit `8e054be` | All pass. A seed with 1,000 nodes takes about 38 s and up to 2 GB. |

## A mutation that only a seed detected

`keep_switches_in_memory` had no scripted test. At `5a014c2`, 2,000 seeds no longer detected it. The
first guess was to run more seeds. A search of up to 20,000 stopped at seed 11457, which also fails
without the mutation (commit lag over 2 s with no fault), so it proved nothing.
`VersionRecorderTest.StoresASwitchOnDisk` now detects the mutation directly. Any change to the
schedule can remove a detection that depends on a seed.

## The lagging seeds

Seed 11457 and 21 earlier ones exceeded 2 s of lag without any fault. To study them we forced the plant model, `memory_budget`
1 MiB and the healthy profile, and gave half of the clients the 3 ms interval. Then 4 of 200 seeds failed. Each wave advanced by
about 20 ms and took 35 ms.

| Guess | Change | Failures |
|---|---|---|
| Speculation takes the memory | Stop the horizon 200 ms past the closed time when the engine is half full | 4 of 200; removed |
| Queued readings shrink the log's share | Queue none while the engine is blocked | 3 of 200; kept |
| The log is fragmented | Closed events may use another quarter of `memory_budget` | 0 of 400 |

Only the last guess followed a measurement: a full log of 100 kB held about 40 live records, against 236 when dense. The rest
had been rolled back, and a chunk is freed only as a whole. Compacting the log would be the complete cure; it was not built.
Real nodes have at least 64 times this budget.

Seed 6080107 has another schedule at 19c7398, c7138cb, cf2de1b and af517d9, so we could not replay it. Its description above,
like that of 5063552, is the loss of [copy-release.md](copy-release.md): two early stops and one old disk are one fault, not three.

## A reading without a batch

With history written ahead, seed 821 lost an acknowledged reading after a power cut with two old disks. The reading changed no
state, so the commit waited for it but for no later batch, and an old disk without it still had the required batch count.
`commit.pml` had assumed that each reading changes history. A reading now limits GVT until a batch follows it.

## Seeds from 12,000,000 and 13,000,000

Two runs of 100,800, and the first 200 seeds between them:

| Seed | Failure | Cause and fix |
|---|---|---|
| 12010043 | A holding source gets `too_late` | Two bursts of delayed requests looked like a clock that had stepped back. A burst now counts once. Requests that are delayed evenly for 500 ms, while their source is silent, would still look like one. |
| 12022866 | A what-if waits for a minute | A link reset dropped the scenario lane's queue without reporting it. |
| 12034314 | A derived watermark leads true time | The simulator's: a busy process's clock led the time at which its messages left. |
| 10 | No election succeeds with two voters cut off | One voter knew a higher generation of another, which only an accept request would have told. Proposers now send a notice. |
| 13035109 | A reading is not in the archived history | The simulator's: with spread boundaries, the segment after a version switch was still unsealed when the archive was read. |
| 13036693 | Commit stops behind a source | See [repair.md](repair.md#evicted-sources). |

## Seeds from 14,000,000 and 15,000,000

One of 100,800 failed at d0e0dfc. In 14087569 the coordinator's links were slow and another voter was paused, so each recovery
ended in suspicions for 50 s. A coordinator now resigns after 4, 8, 16 and so on failed recoveries in a row. That seed still
needs 20 s from its quorum to an epoch, and the rule has no scripted test.

At a5b838d, all 100,800 from 15,000,000 passed. The three runs before had 3, 2 and 1 failures, each with another cause, so rarer
faults probably remain.

## Resends and changes of settings

Simulated connectors now resend late states, and the simulated operator runs `cluster set`.

| Failure | Cause and fix |
|---|---|
| A resend replaces a newer value | A resent reading of bad quality superseded a newer event of its sensor. |
| Seed 3280: a damaged segment is reported forever | Setting `retention` to 0 stops the retention floor, and segments below it were deleted only when it moved. |

## Grants, bulk steps and revisions together

Each of them had passed a few thousand seeds alone. Together, at 351f0ab, 15 of the first 3,200 fresh seeds failed.

| Seed | Failure | Cause and fix |
|---|---|---|
| 20000387, one in 250 | A write is unanswered for 3 s | A request with refusals confirmed its revision and was then admitted, each with the full timeout. `submit_readings` now does both within one deadline. |
| 21890006, one in 1,000 | The simulator needs 3 to 9 GB | Two causes; see below. |
| 12 | Two runs send different bytes | Protobuf writes a map in an order that depends on addresses. Messages are now serialized deterministically. |

In 21890006, gateways send 8,000 random readings a second to 19 objects, and replay a backlog of 9 s. Each primary wrote history 1.2 s
past the closed time after every request, and the next rollback revoked it. We first suspected the engine's memory, but a heap profile showed
600 MB of logs on the simulated disks. With over 2 s of lag, only waves now write history, and only through the closed time plus 200 ms.

That left several seeds at 3 to 5 GB. The rest was the simulator's: `CopyChecker` kept each log record for ever, encoded and parsed. Without that,
seeds 20002197 and 20002983 need 0.8 GB. They still write each state 8 to 9 times, which is the price of writing ahead when most readings roll back.

No seed had a catch-up long enough for `PrimaryBalancer` to move a primary. About one seed in 150 now has a downtime of 40 s and one slow machine.
With that case forced, primaries moved in 38 of 128 seeds, and none failed.

At faa0b79, all 100,000 seeds from 40,000,000 passed in the first run.

## Seeds from 100,000,000 and 110,000,000

Two of 40,000 seeds failed at 0f12ce4, and two of 40,000 at a1a33e9. None lost data or committed a wrong state.

| Seed | Failure | Cause and fix |
|---|---|---|
| 100034806 | A scenario does not finish | A worker whose lease had expired [told nobody](bugs/expired_worker_stalls_run.md). It now reports a failure. |
| 100024573 | A drain takes the lag past 2 s | New replicas [copy the states of a tail](bugs/drain_copies_tail_states.md) while commit is stopped. Open, and shown with real processes. |
| 110012387 | `commit_point` falls between two writes to node 0 | The check. A request had waited for 1.2 s on the former machine, which answered it while the clone ran too. The clone's next answer was one round older. |
| 110017512 | Commit does not resume | The check. Two of five machines were off, and a third had a wall-clock 12 h behind and a monotonic clock that had jumped by 6.5 s. |

In 110012387 both values were committed. A response to a write has the commit point that its machine knows, so two machines
have no order without a quorum read for each write. A former machine's answers no longer bound its successor's. Answers from before the
replacement still bound both.

In 110017512 only two clocks confirmed the time, so stopping was right: three faulty machines exceed the fault model. The simulator now ends
that clock step before it requires progress, and commit resumed 310 ms later. It still requires progress with any other wrong clock on a third machine.
During the stall, status named the two evicted nodes but not the clock, and `holding_commit` said "wall-clock minus lateness". It [now names the clocks](bugs/status_omits_unconfirmed_time.md).

A second, separate trace of 110017512 agrees. Node 4 reported a wall-clock 43,979 s behind and a steady time 6.56 s ahead, so the commit bound did not rise.
The coordinator cannot tell that from two clocks that are 12 h ahead, beside a right wall-clock on a machine whose monotonic clock once jumped.
`ClockSourceTest.CommitResumesOnceAThirdClockConfirmsTheTime` shows the stall, and that it ends when a machine returns or the wall-clock is corrected.
With only the simulator's two changes applied to a1a33e9, both seeds pass.

## Seeds from 120,000,000

In three seeds at 4b79a6d, commit did not resume within 60 s while the last faults remained. Each passes all other checks once those faults end.

| Seed | Cause | State |
|---|---|---|
| 120046955 | Two control nodes were cut off, and the clocks of the coordinator were 4.1 s ahead. That is three faults. | The check is replaced, and the seed passes. |
| 120034360 | The same, with 428 s. The stall continues after the wall-clock is corrected. | Open; the seed still fails. |
| 120036606 | With one machine on slow links and a `memory_budget` of 1 MiB, a bulk step took 35 s. | Open; the seed still fails. |

In the first two, three clocks of which one is ahead do not determine the median, so the coordinator kept its time and set `is_now_behind`.
Both followed a power cut, so the other nodes did not know the cluster's time either. They refused each watermark, and a holder stopped commit.
The simulator now checks every 10 s whether a third faulty machine coordinates with clocks that have gained over 1 s, and corrects its wall-clock.
The deadline is still 60 s.

That resumes 120046955 within 2.1 s. In 120034360 the difference exceeds 5 s, and only two clocks are steady, so `follow_median` takes it for a step
of the wall-clocks. Only a source could confirm that step, and its watermarks are refused. `ColdStartClockTest.CommitResumesAfterALongJump` shows
the stall, and that it ends when the two nodes return. We did not let two steady clocks suffice: the quorum ensures that one of them is right.

In 120036606 node 1 was relieved, but each wave still waited for it and took 270 ms. Three engines were short of memory and rolled back nine events
for each committed one, and GVT advanced at 0.17 times real time. The step from 2.49 s to 8.56 s was too short for `split_slow_step`, which needs two
segments plus 2 s in each part. It was committed at 64.9 s, 1.4 s after the deadline. A longer deadline would hide the fault: with the links slow
for 150 s, the commit point advanced by only 16.5 s. Now a step starts only after GVT has gained 1 s on real time, and until then each wave
commits its own progress (`BulkStepsTest.NoStepIsDueWhileGvtIsSlowerThanRealTime`). Spans that end within a segment would have changed the stored format.

The same run had three more failures, so 6 of its 100,000 seeds failed.

| Seed | Cause | State |
|---|---|---|
| 120074411 | A holding source got `too_late`: its [hold expired](bugs/clock_jump_expires_holds.md) while no node knew the cluster's time. | Fixed, and the seed passes. |
| 120073487 | As in 120036606, but the relieved machine was slow itself, not its links. | Open. |
| 120085480 | A drain took the lag past 2 s. As in 100024573, recovery [copied tails](bugs/drain_copies_tail_states.md) while commit was stopped. | Open. |

In 120073487, with a `memory_budget` of 1 MiB, each wave waited about 300 ms for node 0, and GVT advanced at 0.38 times real time.
The bulk step from 11.98 s to 24.09 s was shorter than two parts of 7.96 s, so it was not split. With a longer deadline, as an experiment,
commit reached the target after 65 s, and all other checks passed. We did not isolate the effect of the budget: another one changes the seed's faults.

## Fresh seeds of format 5

About 20,000 seeds ran on eight successive builds, an eighth of them with zones. None showed a wrong answer or a loss.

| Seed | Failure | Cause |
|---|---|---|
| 23005159 | Commit stopped for good. | A primary names the switches with which its epoch started. Members that had since recorded a plant edit refused that list, so none could catch up, and the log lost its quorum. |
| 23003092 | A cold start never ended its health check. | Each return of a node in a crash loop restarted the wait for an absent one. No scripted test has this yet. |
| 24001921, with zones | A damaged file stayed on a witness. | Its list was lost too, and only an epoch's first release erased unlisted files. No scripted test has this yet. |
| 574 and 825, with zones | A cold start with a cut link never committed. | Each failed epoch discarded the search for a relay to the voters, which the node's empty configuration lacked. `LinkFaultTest.AColdStartRelaysACutLinkBetweenVoters` has it. |
| 23000042 | Drains took the lag past 2 s. | Open. The remaining nodes were short of their `memory_budget` of 1 MiB. On a later build, 300 seeds of drains passed. |

Any change of timing changes a seed's run, so these reproduce only on the builds that found them.

## A false report in version 6

Seed 1599 reported an answer with one reading more than the final history. That was the outage reading of a closed source, 1 ns after the time through which the
simulator had read the history. Runs beyond the fault model assume that no reading follows it, which was untrue once a close logged one. They now read it after that commit.

## Seed 330003368: a false report of a deleted last copy

The primary's sealed segment was damaged, and it then rewrote its log. Three other members had the history through the commit point, 0.51 s, in their last batch, which they had received at a commit point of 0.46 s.
The checker counted a disk that lacks any later batch only through the commit point of its own last one. It now counts it through the commit point at which the first lacking batch was written, since that batch and later ones can revoke nothing earlier.
With that rule the seed passes all other checks, including the comparison of the whole history.

## Seeds from 330000000

With commit fefc25de, `--seed 330000000 --count 13400` and `--zones --seed 331000000 --count 6700` injected 252,000 faults in 6.4 core-hours. Two seeds failed: the one above, and
[331005664](bugs/healed_link_is_reported_as_cut.md), whose status kept a warning. Each passes on that commit with its fix. None lost a reading or committed a wrong state.

## Seeds from 59500000

With commit 5e74aad8, three of 20,200 fresh seeds failed, a third of which had zones. None lost a reading or committed a wrong state. Their traces were read, and no fix was tried.

| Seed | Failure | What its trace shows |
|---|---|---|
| 59800364 | Commit did not resume after a power cut. | One voter was declared lost. Node 5 had a new disk that refused every write, so it restarted in each recovery. Status named it, and `declare-lost` asked to stop it first, which the simulated operator never does. |
| 59530101 | A what-if did not finish in 60 s. | Four of them shared the workers, and runs still ended every 1 to 2 s. |
| 59500040 | An overload ended the epoch. | With 5 ms for each event and a `failure_timeout` of 120 ms, the coordinator changed once. Commit was current at the end. |
