# The large plant on 1,000 machines

**Question.** No audit has finished on 160 or 495 machines, and the brief's 1,000 have not run since release 0.1.0 ([earlier runs](scale.md#500-again)).
Do the promises hold at that size through churn, the brief's three failures, two destroyed machines, a zone's cut and 1,000 closes, and where does the time go?
One server holds about 60 nodes of this plant, and their handshakes and relays would share its cores, so only machines can answer.
160 machines rehearse the scripts first, and show what does not depend on the size.

## The audit

| Why it did not finish | Change |
|---|---|
| It sent each distinct question and 2,000 exports in turn, each to the next node. | Up to 32 requests are in progress, at most one for each node. The questions are the same. |
| Each visit to a destroyed machine cost the whole timeout of a request, 60 s. | Connecting may take at most 5 s of it, and a node that is neither active nor responding is not asked. |
| It waited up to 600 s for each what-if in turn, before the export of history. | All what-ifs share 600 s, after the other steps. One that has not ended is a violation of P3. |
| One `verify` replays about 300 million readings through one node, so it was skipped. | Consecutive parts are replayed at once, through different nodes. Each starts from the committed state with which the previous one is compared, and their counts add up to the feed's. |
| `verify` failed at its first 503. | It repeats such a request for 20 s. |

The audit now has one deadline, after which it fails and says how far it got.
