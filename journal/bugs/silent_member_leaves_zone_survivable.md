# Status called a zone's loss survivable while a member was silent

- **Found by** a review of [an earlier fix](wait_misses_silent_node.md), and reproduced in a scripted test.
- **Cause.** A silent member that leads no LP ends no epoch before its eviction. `healthy` considered it, and the zone verdict did not.
- **Fix.** Both use one condition.
- **Test.** `ZoneLinkFaultTest.ASilentMemberIsARiskBeforeItsEviction`.

Three other leads of that review needed no change:

| Lead | Result |
|---|---|
| `is_nearly_starved` has no expiry | Each wave renews it. On throttled scripted nodes, a stalled disk was relieved within 2 s in all of seven cases: alone, with a dead member, a dead coordinator or a drain, and with the throttling ending. |
| `continue_relief` uses an old `degraded_time` | Read only. It can shorten the relief of a node whose reports the new coordinator has missed. If that node is still degraded, its next report relieves it again. |
| `MoveLimits` postpones a primary's return | Read only. A return after a join still follows. One after a demotion can wait for the next epoch, in a large cluster, while its substitute leads the LP. |
