# Rules for tail tolerance, and their model checks

**Status.** Stage 1 is built, with one term for all groups, which is the epoch. [The cheap epoch](cheap-epoch.md#terms-for-each-group) says
how that changes rules 4, 6 and 14. Stage 2 is built with [other rules](takeover.md) than 7 to 9 and 15.
Commit a9ac823f has the last version of `takeover.pml` for the rules below.
[Firm grants](firm-grants.md), [two trees](two-trees.md) and [the writers](writer-failover.md#the-standby) have the changes to rules 10, 13 and 17.

**Problem.** An acknowledgement waits for all three replicas, a commit waits for every primary, and any fault restarts every LP.
So the lag is that of the worst machine: a p99 of 822 ms on 80 noisy machines, against 230 to 265 on quiet ones.

In stage 1, each group of LPs has a quorum log and its own terms. A silent primary costs a *cheap epoch*: one broadcast
starts a term of every group at the commit point. In stage 2, a standby takes over at the primary's last grant, while the other groups keep running.
Only stage 2 needs rules 7-9 and 15.

## The rules

Bold text is a correction from [the holes](#holes).

### Log

1. A *group* is the LPs of one home node, or up to a quarter of them on large nodes. It has one engine and one log. A *position* is (term, index).
2. It has five *members*, at least three, each named by incarnation. Three are *replicas*, which can be primary. The others only store records.
3. A record is durable on three members. A member accepts records without gaps, only in its highest term, and replaces a differing suffix atomically.
   Members, also former ones, keep records until three replicas have sealed them. Peers and watermarks are logged too.

### Terms

4. A takeover, drain, rejoin or change of members starts a term of one group. From then on, the coordinator ignores the old term's grants and revocations.
   It announces the term once the register has it. The *start time* F is the grant that it holds, and at least every commit point that it has proposed.
   **The term also records the log position of that grant or proposal.**
5. The primary fences the members of the last activated term. It needs replies of all but two of their named incarnations, or else of all members that
   are not declared lost. It adopts the log with the highest position, never a union. **Below the term's position** or the committed one, the cluster stops.
6. Its start record voids the history after F, and keeps readings. Once that is durable, the register *activates* the term, unless a later one exists.
   No verdict or grant precedes activation. A change of members alone keeps the primary's log, engine and links, and repeats pending revocations,
   **only if that engine has started the directly preceding term.**
7. Event links carry both terms. Both ends retain messages until they are committed. A group logs a peer before it first sends to it or
   acknowledges it. It resends unacknowledged messages to each new engine, even without a reset.
8. A new primary sends each logged peer a *reset*, which counts as an event at F + 1. The peer cancels the group's older events after F,
   and revokes its grant if necessary. It resends what it sent after F and everything unacknowledged, and then acknowledges.
9. Input at or before an engine's F starts another term just before that input. A second in succession starts at the proposed commit point.
   **A resent event at or before the commit point starts none: it is acknowledged and dropped.**

### Commit

10. A primary grants its sources' logged watermark minus 8 ms. A granted reading that breaks its own source's watermark waits for commit,
    is looked up again, and is refused if absent. **The wait has a timeout, after which the reading revokes the grant like other input.**
11. A watermark is sent only as far as its readings are durable.
12. Grants and waves use two trees. A wave still closes its time, and its answer is a grant. **Only a commit refuses a reading, never a closed time.**
13. Only catch-up counts messages in flight. There, a new primary or coordinator restarts every group.
14. A new coordinator voids all grants, **which reopens the time after its commit point.** It keeps all activated terms and their engines, and reissues the others **with new numbers.**
    Voidings and commit announcements carry the term table's version, and affect only the primaries that are current in it.

### Detection

These affect only timing, and are not modeled.

15. A primary sends heartbeats every 15 ms. After 50 ms of silence a standby requests the next term. The timeout doubles with each term that fails early.
16. A member without progress for 1 s is replaced or dropped, and a node without a report for 1 s is evicted.
17. Writers hedge to a standby after 25 ms, only with explicit times and sequences.

## Holes

Each was suspected while its model was written. Spin then confirmed it: the macro restores the earlier rule, or its unsafe reading, and gives a violation.

| Rule | Stage | Scenario | Result | Model and macro |
|---|---|---|---|---|
| 10 | 1 | A watermark is logged and granted, but the node that forwards it to the coordinator fails. The source's next batch has a late reading, which waits for commit. Commit waits for that batch's watermark. | Commit stops. A waiting batch also suspends its source's `max_hold`. | `firm_grant`, `BROKEN_WAIT_WITHOUT_TIMEOUT` |
| 14 | 1 | A wave closes a time, and the coordinator fails with the only copy of the watermark. The engine survives, so the time stays closed. A reading in it can be neither admitted nor refused. | The same | `firm_grant`, `BROKEN_KEEP_TIME_CLOSED` |
| 12 | 1 | A time is closed but not committed, and the primary refuses a reading in it. A later term or coordinator reopens it, and a retry is admitted. | A refused reading is committed. | `firm_grant`, `BROKEN_REFUSE_BEFORE_COMMIT` |
| 6 | 1 | The rule was "if no other primary had a term in between". A primary misses its own term of a cheap epoch, and then gets a change of members. It keeps its engine, while its peers have discarded its events. | Wrong state | `takeover`, `BROKEN_KEEP_ENGINE_AFTER_MISSED_TERM` |
| 14 | 1 | A term is reissued under its number, and its primary recovers twice. Two different logs have one position. | An acknowledged reading is lost. | `term`, `BROKEN_REISSUE_WITH_SAME_NUMBER` |
| 4, 5 | Both | Three disks lose a granted record, which exceeds the fault model. The adopted log reaches the committed position, and commit then continues up to F. | The cluster forgets, where it must stop. | `term`, `BROKEN_CHECK_ONLY_COMMITTED_POSITION` |
| 9 | 2 | A peer resends an event without revoking its grant. Commit passes the event while its acknowledgement is in flight. After another takeover, it is resent again. The rule assumed that no input precedes the commit point. | Endless terms | `takeover`, `BROKEN_RESTART_FOR_COMMITTED_INPUT` |

For rule 10, the primary could instead forward its logged watermarks. That breaks rule 11 when a batch spans groups, so it was not modeled.

## The models

[Testing](../docs/testing.md#logs-grants-and-takeovers) has the bounds and the state counts. Each model treats the others' parts as atomic.

| Attempt | Result |
|---|---|
| A log with five fixed members, of which two fixed ones fail, and power loss | 120 million states, hash-compacted |
| The nodes are sorted after each step, and the last term stops after its adoption. Any node may fail. | 5.8 million, exact |
| One process that selects a term and a node for each step | Most transitions did nothing. Each pair is now a process. |
| Three groups and one failure, with logging, sending, acknowledging and granting as separate steps | Stopped after 20 s |
| A step sends its output at once, and a grant arrives at once | 0.2 million states |

**A wrong guess.** The event first always went around the whole ring, which seemed the hardest case. The hole in rule 9 did not show there,
because each cancellation returned to the sender and revoked its grant. The event may now stop at any group.

**Not modeled.** Sealing and checkpoints, a batch that spans groups, plant edits, catch-up, the trees, and reads from a lagging replica.
In `takeover.pml`, a deposed primary stops when its successor is activated, and a proposal commits at once. `firm_grant.pml` lifts both limits for one group.
The models find runs that stop early, but no livelock.
