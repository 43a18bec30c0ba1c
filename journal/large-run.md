# The large plant on 160 and 494 machines

**Question.** No audit has finished on 160 or 495 machines, and the required 1,000 have not run since release 0.1.0 ([earlier runs](scale.md#500-again)).
Do the promises hold at that size through churn, the required three failures, two destroyed machines, a zone's cut and 1,000 closes, and where does the time go?
One server holds about 60 nodes of this plant, and their handshakes and relays would share its cores, so only machines can answer.
160 machines rehearse the scripts first, and show what does not depend on the size.

**Answer.** No more than 500 machines were available, so **1,000 have still not run**. On 160 and on 494 the audit finished, and found no loss, no wrong answer and no step back of the commit point.
**Neither size passes**, [nor did the last run](#the-last-run), because the lag exceeded 2 s without a fault. The aims of 500 ms at p99, and of 3 s at a zone's cut and return, are missed.

## The audit

| Why it did not finish | Change |
|---|---|
| It sent each distinct question and 2,000 exports in turn, each to the next node. | Up to 32 requests are in progress, at most one for each node. The questions are the same. |
| Each visit to a destroyed machine cost the whole timeout of a request, 60 s. | Connecting may take at most 5 s of it, and a node that is neither active nor responding is not asked. |
| It waited up to 600 s for each what-if in turn, before the export of history. | All what-ifs share 600 s, after the other steps. One that has not ended is a violation of P3. |
| One `verify` replays about 300 million readings through one node, so it was skipped. | Consecutive parts are replayed at once, through different nodes. Each starts from the committed state with which the previous one is compared, and their counts add up to the feed's. |
| `verify` failed at its first 503. | It repeats such a request for 20 s. |

The audit now has one deadline, after which it fails and says how far it got.

**A wrong guess.** We first sent all questions 32 at a time. Nodes treat that many queries of the whole plant as a flood, and give them 5 to 20% of a core: 160 machines answered 1.7 a second, and refused 18 of 19 attempts.
Those queries now go five at a time.

## The scenario

`bench/large_job.py` records, `large_node.py` injects each machine's faults and `large_feed.py` runs the feed. All three follow the wall clock, and exchange no commands.
The cluster has three zones, TLS and `lateness` 0. The feed has 1,000 gateways and 1,000,000 readings/s. Each load continues once it has begun.

| Phase | Length, s | Begins with |
|---|---|---|
| Feed | 20 | |
| Checker | 20 | The checker's clients, with their queries of the whole plant, and two what-ifs of 10 minutes every 5 s |
| Planners | 40 | 20 planners, each with a what-if of 8 h a minute |
| Churn | 50 | A node is killed, paused or cut off for 3 s in every 10 s; once it is the coordinator |
| Slow node | 15 | A node runs for a tenth of the time, for 10 s |
| Paused node | 15 | A pause of 8 s |
| Backlog | 20 | All gateways are suspended for 5 s, and then send 5 million readings. They hold, so the lag must reach 5 s. |
| Destroyed machines | 25 | Two, at one instant and without a reset of their connections |
| Zone's cut | 25 | A third of the nodes, with two voters, lose all packets from and to the others and the clients |
| Zone's return | 30 | |
| Steady | 15 | |
| Close | 20 | All 1,000 sources close |

The slow, the paused and the destroyed nodes are neighbors on the ring, and children of the root in the commit trees. That was an accident, and we kept it as the harder case.
In the first run the checker's three holding writers each wrote to 2,000 objects through one node, and so waited for the slowest of all primaries. They limited commit in many of the healthy samples.
In the later runs six of them write to five sensors each, as a gateway would, and its other writers still cover the 2,000 objects.

## The runs

One run each. Nodes have one core, and the checker and the feed have four to six machines with eight. Each size and build had its own set of machines, except that D reused those of C.

| Run | Nodes | Build | Steal time in the first phase: median, p90, worst |
|---|---|---|---|
| A | 160 | 365c5dee, with the first fixes of a zone's return and of the suspicion of whole zones | 7, 21, 55% |
| B | 160 | a83e3743 | 8, 33, 66% |
| C | 494 | 2f5c1f4b | 3, 26, 58% |
| D | 494 | 2f5c1f4b without the `SaturationMeter`: only a limit on the ingest rate sets `is_saturated` in `PrimaryRuntime::report_wave` | 4, 30, 56% |

Cells are the lag's p50, p99 and maximum in ms. Bold is 2 s or more in a phase without a fault.

| Phase | A | B | C | D |
|---|---|---|---|---|
| Feed | 409; 1,209; 1,310 | 892; 1,947; **2,022** | 582; 1,670; 1,802 | 367; 1,060; 1,187 |
| Checker | 606; 2,217; **2,400** | 882; 1,442; 1,545 | 598; 2,311; **2,488** | 420; 932; 1,033 |
| Planners | 438; 774; 949 | 1,092; 7,961; **8,178** | 582; 1,375; 1,570 | 439; 2,943; **3,325** |
| Churn | 1,558; 4,136; 4,512 | 1,394; 3,459; 3,812 | 678; 2,485; 2,968 | 409; 1,445; 1,577 |
| Slow node | 2,425; 4,458; 4,597 | 1,448; 3,293; 3,357 | 1,231; 3,613; 3,736 | 360; 939; 1,078 |
| Paused node | 8,599; 15,949; 16,086 | 1,170; 3,418; 3,528 | 910; 2,795; 2,933 | 407; 999; 1,140 |
| Backlog | 17,090; 26,163; 27,706 | 1,652; 7,081; 7,225 | 1,086; 6,593; 6,788 | 603; 6,183; 6,322 |
| Destroyed machines | 17,712; 30,364; 30,596 | 974; 3,264; 3,345 | 982; 3,458; 3,698 | 485; 4,276; 4,516 |
| Zone's cut | 10,020; 17,225; 17,475 | 6,114; 14,500; 14,734 | 1,443; 5,142; 5,297 | 610; 4,311; 4,530 |
| Zone's return | 10,312; 13,604; 13,844 | 1,561; 15,736; 15,994 | 1,010; 3,219; 3,501 | 586; 2,786; 3,049 |
| Steady | 4,926; 10,880; **11,020** | 765; 1,932; **2,017** | 914; 1,907; **2,016** | 450; 924; 988 |
| Close | 699; 6,042; **6,151** | 239; 2,502; **2,640** | 354; 1,215; 1,385 | 324; 1,079; 1,191 |
| Time with a lag of 2 s or more, of 295 s | 164 s | 81 s | 29 s | 16 s |
| Refused readings | 0.019% | 0.014% | 0.027% | 0.043% |
| The planners' what-ifs that ended | 0 of 69 | 0 of 80 | 13 of 78 | Not collected |

| Audit | A | B | C |
|---|---|---|---|
| Length | Ended early by our mistake, before `verify`'s result was written | 321 s | 438 s |
| Repeated questions; time | 3,099; 203 s, 32 at a time | 2,538; 37 s | 4,196; 82 s |
| Readings that `verify` replayed; time | Unknown; 158 s in 8 parts | 299,254,056; 119 s in 12 | 313,958,267; 86 s in 12 |
| The feed's count | Not checked | Exact | Exact |
| The checker's what-ifs, equal in pairs | Not checked | 76 | 101, each read from nine nodes |
| Violations of the checker | None in the other checks | P4 healthy lag, 130 reads | P4 healthy lag, two reads of 2.00 and 2.01 s |

D had no audit, its two machines were only killed and silenced, and its figures are those of the highest commit point known every 10 ms. In C [the coordinator's cut was not injected](bugs/churn_spares_the_coordinator.md); in D it was.
In C the zone's cut removed the coordinator, and the 1,000 closes took 0.8 s. [Before](scale.md#500-again), such a cut took the lag to 13 s, and the closes left no coordinator for 50 s.

## Where the time goes in run C

**The limit is about 160 ms.** A gateway needs 145 ms to send the watermark for an instant. The write to three members, the reports through two relays, the register's write and the read add about six round trips of 2 ms and two syncs.
In the first three phases, which have no fault, the lag was 590 ms at the median and 1,779 ms at p99: **3.7 and 11 times the limit.**

The steps come from 176 samples of status in those phases. Each cell is the median age of the instant that has passed the step. There are too few samples for the slowest 1%.

| Step, ms | All samples | The slowest tenth |
|---|---|---|
| Half of the 1,000 gateways' watermarks | 102 | 105 |
| 90% of them | 158 | 161 |
| The last | **377** | **714** |
| Committed | 527 | 937 |

| Other phases | Half | 90% | Last |
|---|---|---|---|
| A recovery, until a primary has reported; the median of 38 epochs | 122 ms, of which 24 are its own work | Not logged | 220 ms; at worst 826 |
| A request of readings, over the whole run; the median feed process | 10 ms | | p99 206 ms |
| The zone's cut, until a gateway is current again | Under 4.2 s | Under 4.2 s | 8.7 s |
| Creating the cluster | Not logged | | 103 s |

| Share of a machine's core: median, p90 | Feed | Planners | The coordinator, with planners |
|---|---|---|---|
| Protocol thread, running | 9, 12% | 12, 14% | 22% |
| What-ifs and the forecast | 0, 7% | 9, 13% | |
| Sending and receiving outside the node, with the samplers | 13, 21% | 17, 22% | 30% |
| Disk threads, and waiting for the disk | 2, 3% | 2, 3% | |
| Lost to the host | 3, 26% | 3, 22% | 8% |
| Idle | 66, 79% | 54, 63% | 27% |
| Protocol thread, waiting for the core; part of the above | 8, 17% | 10, 18% | 26% |

**It is the tail, and the last are slow machines.** 90% of the gateways are at the limit, even in the slow samples. The gateways of three primaries were last in over a quarter of the samples.
Those three lost 56 to 60% of their time to the host, and were the least idle of all 494, with 10 to 15%. After the last watermark, a wave takes another 150 to 220 ms; waves are about 100 ms apart at this size.
The coordinator does not bind: no function has over 2.5% of its profile, which allocation, compression and the JSON of our status requests lead.

**What the environment causes.** The steal time, and the tunnels' share of each core, which exceeds the protocol thread's. A first connection to a peer took 27 ms at the median, 101 ms at p99 and at worst 351 ms,
against 3, 21 and 65 ms for the next; 1,548 probes from eight machines in the first 200 s. That cannot explain seconds. The feed's machines were over half idle.
**What the product causes.** It leaves primaries on those machines although their replicas are mostly idle, and one late gateway or node delays every commit.

**The second question** was whether the saturated state keeps them there. The model has no hot sensors on starved hosts, so run D repeated the phases without it.
The median lag fell in every phase, and the last gateway's age from 367 to 248 ms with the feed alone. D still exceeded 2 s once, so the state is [one cause](bugs/one_primary_saturates_the_cluster.md) and [not the only one](bugs/large_cluster_lag_exceeds_bound.md).
These are single runs, and the three machines lost 17 to 48% in D.

## Why run A collapsed

The median machine was 40% idle throughout.

- A home's LPs had up to 30 different logs, each with its own packets, and each eviction put its neighbors in 70 to 104 logs. aade9843 fixed that.
- A demoted node's 33 LPs all went to one neighbor, which then had no idle time and was silent next. 81114b15 splits such a share, and a83e3743 stopped the chain with the saturated state.
- An epoch for one or two silent nodes began 45 to 104 new terms, and commit stood still through up to ten active epochs.

**Wrong guesses.** We took the busy nodes 5 to 14 for the trees' relays, which have the highest indexes. And status names a node in "the simulation is behind its input, at node N" that need not be the slow one:
in B it named node 15, which was 60% idle, until node 16 was relieved.

In B, the 104 nodes that the zone's cut left did not catch up before it ended. Status reported overload at single nodes, so that is probably a lack of capacity where a lost zone's LPs gather.

## Second series, on 160 machines

**Questions.** Which node does a commit wait for in the second after an epoch with new terms, and for what: its core, a handshake, the log or another wave?
The model of many nodes has no events between LPs, no hot sensors and no starved hosts, and shows no such stall. And with the fixes that follow, is the lag under 2 s without a fault,
while five full machines and the main job on 80 lose nothing? 160 is the smallest size on which the large plant has run.

**Answer.** The stall was [the gateways' registration](bugs/gateways_register_again_after_failover.md), and [other causes](bugs/large_cluster_lag_exceeds_bound.md#causes-and-fixes) showed beside it.
With the fixes, the lag stayed under 2 s before the first fault. **The run still fails,** because it reached 6 s in the steady phase.

One run each. E, F and G had a temporary trace. E and F had their own machines, and G, H and I ran in this order on one set. H and I had the same phases, but in I the faulty nodes were no relays.
The builds of F, G and I were made just before their commits were rebased.

| Run | Build | Steal time in the first 80 s: median, p90, worst |
|---|---|---|
| E | 914c6edc: saturation by most primaries | 6, 20, 57% |
| F | E with spread relays, one epoch for a zone, and limits on moves | 7, 24, 67% |
| G | 05305fad: also the holds | 8, 23, 64% |
| H | 589a517b, before all of these | 7, 25, 63% |
| I | 66da4b7b: also longer timeouts, and moves in every epoch again | 6, 24, 53% |

Cells are the lag's p50, p99 and maximum in ms. Bold is 2 s or more in a phase without a fault.

| Phase | E | F | G | H | I |
|---|---|---|---|---|---|
| Feed | 301; 569; 602 | 472; 2,190; **2,371** | 418; 2,076; **2,260** | 3,342; 7,551; **7,749** | 415; 1,056; 1,159 |
| Checker | 465; 1,858; 1,955 | 600; 2,280; **2,661** | 936; 3,234; **3,422** | 3,037; 5,471; **5,602** | 458; 1,259; 1,415 |
| Planners | 430; 1,716; 1,981 | 770; 3,143; **3,345** | 512; 2,799; **3,057** | 3,045; 7,287; **7,736** | 489; 1,567; 1,751 |
| Churn | 512; 2,294; 2,748 | 1,109; 2,659; 2,848 | 546; 1,884; 2,276 | 4,319; 10,157; 10,577 | 597; 2,104; 2,390 |
| Slow node | 482; 1,688; 1,812 | 905; 3,282; 3,419 | 695; 2,121; 2,291 | 2,627; 5,965; 6,097 | 531; 1,630; 1,801 |
| Paused node | 609; 1,756; 1,867 | 841; 2,503; 2,626 | 715; 2,428; 2,561 | 3,363; 6,565; 6,699 | 629; 2,192; 2,243 |
| Backlog | 672; 6,562; 6,701 | 717; 6,085; 6,206 | 424; 5,812; 5,926 | 2,580; 8,351; 8,530 | 755; 6,128; 6,299 |
| Destroyed machines | 690; 2,856; 2,930 | 778; 2,721; 2,926 | 565; 3,119; 3,221 | 2,857; 6,017; 6,285 | 685; 4,268; 4,525 |
| Zone's cut | 1,394; 5,608; 5,852 | 1,325; 5,060; 5,246 | 421; 3,031; 3,165 | 3,435; 8,714; 8,953 | 730; 3,578; 3,715 |
| Zone's return | 870; 3,109; 3,277 | 1,148; 3,243; 3,420 | 724; 2,656; 2,971 | 1,744; 6,968; 7,437 | 938; 3,786; 3,902 |
| Steady | 786; 1,702; 1,760 | 665; 1,256; 1,383 | 1,025; 4,092; **4,247** | 6,564; 12,680; **12,825** | 850; 5,855; **5,987** |
| Close | 197; 1,450; 1,629 | 377; 1,906; **2,149** | 283; 875; 973 | 308; 6,279; **6,407** | 275; 1,129; 1,316 |

The lag was 2 s or more for 214 s of H, and for 25 s of I. Only I had a whole audit, which took 353 s and found no violation but that lag; 0.033% of the readings were refused. None of its planners' 75 what-ifs ended.

**What this does not show.** E, with only the first fix, is the one run without 2 s in a healthy phase, and had the best hosts. So these runs do not show that the later changes together gain over it, except at the zone's cut, and none was measured alone.
The eviction of a zone in one epoch, which F, G and I had, has since been removed.
G had fewer requests that waited over 1 s for a registration than F: 7,000 against 30,000.

**The steady phase.** In G and I, a neighbor of the two destroyed machines and of the relieved one was overloaded. In G such nodes were members of up to 258 logs instead of 161, and led up to 51 LPs. The `LoadBalancer` acts only from 20,000 readings/s on.

### The smaller jobs

The builds took turns on one set of machines for each size. `verify` agreed in all runs, on 2 s of the first job and 10 s of the second.

| Job | Build | Lag p50, ms | Lag p99, ms | Epochs | Refused |
|---|---|---|---|---|---|
| Five machines, 300,000 readings/s, 40 s | 589a517b | 332; 383; 306; 275 | 761; 3,008; 508; 509 | 0; 2; 0; 0 | 0.05 to 0.08% |
| | 05305fad | 333; 309; 343; 455 | 628; 1,172; 683; 1,317 | 0 | 0.06 to 0.07% |
| 80 machines with planners, stalls and churn, 150 s | 589a517b | 203; 218; 210 | 568; 635; 689 | 130; 96; 123 | 0.13 to 0.14% |
| | 05305fad | 214; 222 | 638; 619 | 173; 166 | 0.12 to 0.13% |
| | 66da4b7b | 216; 217; 225 | 557; 1,020; 727 | 151; 107; 127 | 0.12 to 0.13% |

The five machines counted as saturated throughout each run of 05305fad. Their median lost 3 to 8% to its host, and the worst up to 22%. Of the 80, the median lost 6 to 8%, and the worst 38 to 62%.
The ranges overlap in both jobs, so no gain is shown, and a small loss is possible. The client of the 80 lost 15 to 22% in the runs of the new builds, and 6 to 9% in the others; we do not know why.

## The last run

**Question.** Does the code with all fixes keep the promises on the largest size that is available, up to the required 1,000 machines? The fixes of the second series have run only on 160.

**Answer.** The request for 1,000 machines was refused, so run J had 494, with commit f22abcd9 and the same scenario. The audit finished, and found no loss and no wrong answer. **The run fails**, on the lag in two phases without a fault, and on the feeds' closes.
Of the faulty nodes, the slow, the paused and the destroyed ones were no relays. One node that churn paused was, by the trees' initial layout.

| Phase: lag p50, p99 and maximum in ms | C | J |
|---|---|---|
| Steal time in the first phase: median, p90, worst | 3, 26, 58% | 1, 7, 54% |
| Feed | 582; 1,670; 1,802 | 326; 688; 806 |
| Checker | 598; 2,311; **2,488** | 369; 895; 995 |
| Planners | 582; 1,375; 1,570 | 450; 1,212; 1,445 |
| Churn; in J also the coordinator's cut | 678; 2,485; 2,968 | 602; 2,244; 3,778 |
| Slow node | 1,231; 3,613; 3,736 | 404; 2,579; 2,696 |
| Paused node | 910; 2,795; 2,933 | 452; 1,253; 1,358 |
| Backlog | 1,086; 6,593; 6,788 | 501; 5,917; 6,083 |
| Destroyed machines | 982; 3,458; 3,698 | 468; 1,739; 1,892 |
| Zone's cut | 1,443; 5,142; 5,297 | 4,584; 15,096; 15,316 |
| Zone's return | 1,010; 3,219; 3,501 | 587; 4,362; 4,646 |
| Steady | 914; 1,907; **2,016** | 682; 2,285; **2,422** |
| Close | 354; 1,215; 1,385 | 9,337; 17,413; **17,613** |
| Time with a lag of 2 s or more, of 295 s | 29 s | 45 s |
| Refused readings | 0.027% | 0.040% |
| The planners' what-ifs that ended | 13 of 78 | 12 of 68; one more submission timed out |

The audit took 361 s. It repeated 4,882 questions and compared 96 what-ifs, and `verify` replayed 302,021,696 readings, with the feeds' count. No reading stayed unacknowledged.
J had better hosts than C in its first phases, so their lower lag is no measure of the fixes.

### Where the time goes

In the first 80 s the lag was 399 ms at the median and 1,132 at p99: **2.5 and 7 times the limit** of 160 ms. The ages are medians of 195 samples of status.

| Step, ms | All samples | The slowest tenth |
|---|---|---|
| Half of the 1,000 gateways' watermarks | 87 | 95 |
| 90% of them | 135 | 144 |
| The last | **243** | **618** |
| Committed | 337 | 752 |

| Share of a core | With planners: median machine, p90 | The coordinator: with planners | Steady phase | Closes |
|---|---|---|---|---|
| Protocol thread, running | 13, 15% | 24% | 24% | 26% |
| What-ifs and the forecast | 12, 20% | 0% | 0% | 0% |
| Sending and receiving outside the node, with the samplers | 23, 28% | 40% | 39% | 42% |
| Other threads, and waiting for the disk | 3, 4% | 10% | 15% | 7% |
| Lost to the host | 2, 8% | 14% | 21% | 24% |
| Idle | 47, 56% | **11%** | **2%** | **1%** |
| Protocol thread, waiting for the core; part of the above | 14, 18% | 46% | 60% | 60% |

**It is still the tail, and now the coordinator binds too.** 90% of the gateways are at the limit even in the slow samples, and no gateway was last in more than 7% of the samples. The coordinator's machine was the least idle of all 494.
Its profile of the first 80 s is flat: the largest function, allocation, has 2.1% of the machine, compression 3%, cryptography 3.5%, and the JSON of our status requests about 3%. The tunnel has 22% and more in the kernel's workers.

| Miss | Evidence |
|---|---|
| 2.4 s in the steady phase | One gateway was 1.3 s old while the median was at 0.2 s. A node was found silent, and the epoch took 0.55 s more, with 57 new terms. |
| The zone's cut stopped commit for 14 s | The median machine was 74% idle. The three remaining voters were all needed, and lost 17, 19 and 36% to their hosts; the last had just been relieved as slow. Two coordinators resigned because their peers found them silent. Two epochs became active without a commit, and the next ones did not become active. The zone was evicted only 8 s after the cut, and the epoch that held followed 5 s later. |
| The closes took 17 s | Five epochs ended in 15 s without a silent node, and their elections took 124 to 341 ms, against 5 to 53 in the 50 s before. Once the holds were gone, the simulation was 14 s behind, and the lag stayed at about 3 s or more for another 16 s. All 25 feeds gave up on their closes after 30 s, with "the coordinator cannot be reached". |

We do not know why the cut cost 5 s in C and 15 s here. These are single runs on different machines, so a regression is neither shown nor ruled out.

**A further question,** for the same cluster after its audit: are its closes always slow? They are not. With the same coordinator, but without the checker, the planners and the sampling of status, that machine was 28% idle.
800 gateways with 800,000 readings/s then closed at once within 1 s, and the lag reached 0.9 s. That is one trial; the other 200 had closed earlier, by a mistake in our timing.

**What stands in the way** is the coordinator's one core, of which the node gets under half, and the slowest primary. Control nodes with a second core have not been tried.
