# A change of an area's travel time skipped its transfers

**Found by.** The model-run test of what-ifs and the plant model. The lead time was 660 s instead of 1,200 s, and the
change was refused for a single transfer.

**Cause.** A transfer's time is the delay of its link, which no parameter could change. We had assumed that the engines'
lookahead forbids it, but the tiled engine merges the tiles of a shorter event, and Time Warp needs no lookahead.

**Fix.** The transfer and its predecessor keep a `TransferTimeRecord`, which `CurrentObject` applies to the link. An
edit keeps it unless it changes the same time, and passes it to a new predecessor. A counter's model of its line gets
the new time with each survey, so that it does not take it for a cycle time.

**Tests.** `TransferTimeTest` and `test_change_of_an_area_sets_the_time_of_its_transfer`.

**Cost.** Both objects take the general event handler afterwards, and a much shorter time costs rollbacks or merged
tiles; not measured. A transfer's state has `travel_time` from model version 4 on.

**Rejected on paper.** Holding each part for the difference cannot shorten the time. A refusal would break area changes
that 37eeff9 accepted.
