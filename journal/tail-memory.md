# The memory of tails under overload

## Problem

At ten times the capacity of five machines, a node reached 886 MiB, against about 700 for `memory_budget` and the plant.
A tail keeps up to 30 s of simulated time at the *offered* rate, so [packing it](flow-control.md#memory) only scales the
excess down. A faster node makes it worse, since it gets further into those 30 s. A restart also rebuilt all tails unpacked.

## Options

| Option | Verdict |
|---|---|
| Shorter segments under load | Not built. Boundaries follow from arithmetic on every node, and a switch needs a new epoch. |
| Store packed chunks under keys | Not built. They would be synced into the log a second time, and moved again when it is truncated. |
| **Unnamed temporary files** | The log already makes the readings durable, so there is no sync and nothing to clean up after a crash. A full disk leaves the chunk in memory. A read that fails its checksum restarts the node from its log. |

## Steps

`bench/overload.py --capacity 300000 --multiples 10` on five one-core machines, one run each. Other changes raised the
committed rate meanwhile, from the 450,000 readings/s of the run with 886 MiB.

| Build | Committed readings/s | Peak, MiB | Note |
|---|---|---|---|
| Spill what exceeds a sixth of the budget when packed | 483,000 | 786 | |
| Count changes and events too | 613,000 | 869 | The account had 263 MiB of tails |
| Spill every packed chunk; return free pages to the system | 635,000 | 803 | 317 MiB of tails, and 99 MiB free in the allocator |
| Larger chunks; changes not charged | 700,000 | 835 | 116 MiB free in the allocator |
| Half as many unpacked readings, once most are spilled | 679,000 | 779 | |

I had assumed that readings are all of a tail. But 1.1% of this feed's readings change a state, and each change is a copy of the
whole state. Those copies remained until [states were packed too](tail-states.md).

Charging them to the memory account was a mistake. They caused refusals, which stop the commit that frees them. Three simulator
seeds in 2,000, with a budget of 1 MiB, exceeded 2 s of lag without a fault. They were charged again only once they could be spilled.

## A commit point that advanced by nanoseconds

A writer without a hold whose request was delayed keeps the time after it open for 1 s, for its next request. That next request
counted as a retry, and renewed the reservation. In the simulator, a writer that sent readings just after the commit point so kept
it from advancing. Only a delayed or refused request now makes a reservation.
