# Sensitivity and goal seeking

A planner asks where a change gains most, and what the least costly value is that meets a target.

## Where the stages run

| Option | Assessment |
|---|---|
| The command and the clients submit what-ifs in a loop | Three implementations, and nothing survives the client |
| A scheduler for single runs with its own records | A second set of rules for failover, shares and cancellation. Not built. |
| Each stage is an ordinary request that replaces the last, as a longer extension does | Chosen. The plan travels in the request, so saved progress has it, and a lost stage is repeated with the same result. |

## Screening

Group screening drops a group whose joint change gains nothing. In a balanced line every group gains, because the stations stop limiting each other, so it was not built.
Successive halving needs no such assumption. The finalists are reported only from fresh seeds, since the replications that selected them overstate their gain.

A search bisects with one value and no baseline in each stage: 7 stages for 120 values. Three values in each stage would halve the stages, but a comparison needs a baseline, which doubles the runs.
