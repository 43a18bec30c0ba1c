# A log on five nodes that any three complete

**Problem.** An acknowledgement waited for all three replicas, any lost message ended the epoch, and a recovery waited for every
old and new replica. A new replica copied its whole tail while commit was stopped. [The rules](tail-tolerance-rules.md) ask for a 3-of-5 log.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a witness keeps | A decoded tail, like a replica. It only skips the encoding of segments. | Undecoded records, as rule 2 says; see below |
| How a member catches up | Retransmission from the primary's memory, and else a copy of the tail's *state* after the member's last known commit point | Records from disk. Groups change between epochs, and a new primary lacks its predecessor's records in that form. |
| The unit of a position | The LP. A record names its LPs, and applies to each for which it is the next. | The group, which would have to survive regrouping |
| Copying a tail that changes | A snapshot that shares the chunks of readings until one is modified | A fuzzy copy, which holds parts of records beyond its position. A deep copy takes 48 bytes for each reading in one step. |
| Replacing a suffix atomically | Pages build a second tail, which shares the unchanged runs. The last page swaps them. | One record, which a spilled tail does not fit. Erasing first lowers a trusted member's position. |
| When a tail needs no copy | It covers T, and its readings after T have the primary's digest | Equal positions. A member that lacks only a voided batch would copy too. |
| How a backup learns the commit point | From each record. After 200 ms without one, the primary writes an empty record. | Batch counts in every wave, which grow with the cluster. Queries ask the primary first anyway. |

**Decoded witnesses.** Undecoded records need a checkpoint to start from, and a witness cannot compute the next one. Either the primary
sends it every segment, or a witness has only the suffix after what three replicas have. In the second form, an epoch cannot start on
the primary and two witnesses, and adoption needs two sources. A promoted witness would also decode 30 s of records during a recovery. With decoded
tails, members differ in one condition of sealing, and each is a complete source. That costs memory, and CPU time.

**Changes to the rules.**

- A trusted reply of the previous primary is enough for a recovery, because it has every record of its epoch and writes none after its fence.
  An unchanged primary so fences nobody. This relies on rule 6: an epoch that is never activated acknowledges nothing.
- Members keep history until three replicas have it *durable*, in a tail or sealed. Segment boundaries differ between the LPs of a log, so "sealed" has no common time.
- A member whose tail ends before the primary's checkpoint fetches that segment before its tail is replaced. Otherwise a lag, without any fault, could leave two copies.
- A former member keeps its tail until all current members report complete history, for the same reason.
- Gate bindings are still sent beside the log, now to all five members. Peers and watermarks need the log only in stage 2.

**Format 4.** Its records have no index. All acknowledged readings were on all three replicas, and an old disk has a prefix, so the tail with
the most uncommitted readings has them all. The union is not needed, even for the upgrade.

## CPU time

Five local nodes take 300,000 readings/s without a forecast, for 32 s after a warm-up of 28 s, beside a cluster of 7ffd00f under the same load. The machine has
32 cores and ran other work, so only the ratio within a row counts. It includes all other changes since 7ffd00f. A node paces its syncs only if it
uses a fifth of its *machine*, so the later rows make `get_nprocs` return 1, as on a one-core machine.

| Build | Syncs | CPU share of a node | 7ffd00f | Ratio |
|---|---|---|---|---|
| First version | Not paced | 0.483; 0.463 | 0.336; 0.317 | 1.44; 1.46 |
| Members log the received bytes, reuse the parsed message, and erase revoked entries in place | Paced | 0.404 | 0.300 | 1.35 |
| Only delta bases are kept while decoding; revocations scan from their own time; LP lookups are batched | Paced | 0.426 | 0.331 | 1.29 |

Each figure is one run. Three later pairs ran at load averages of 139 to 184, and are no measure of the cost: 0.306 against 0.274, 0.411 against 0.262, and 0.231 against 0.226.
In the last two, both clusters fell behind, and the new one twice as far or more. It also had one to six changes of epoch in each run, where 7ffd00f had none.
So the limit of 30% is not shown to hold with any margin.

The profile is flat. Applying records takes 12% of a node's time for all five copies. Packing takes 5%, because five tails exceed their share of the default
`memory_budget` where three did not. A wrong guess: decoding was expected to dominate, but system calls were over a third of the first increase.

## What the checks found

- A tail could keep the packed remainder of a bulk step while its LP changed no state, and a speculative read then aborted (seed 308). The first live batch now unpacks it.
- `CopyChecker` first reported lost last copies when all replicas were erased at once and a witness then discarded a segment on their earlier reports. That is beyond
  the fault model, and no protocol avoids it. The checker now stops there, and is stricter elsewhere: three other disks must have a deleted instant, or have lost it by a fault.
- Its first version of that rule omitted the disk of a replaced machine that still runs (seed 450). Seed 407 of a16907fb had the same cause: that build passes it with only the checker corrected.

`spec/recovery.pml` modeled the union and the prefetch, and is deleted. `spec/term.pml` models fencing and adoption. No model has the batch counts of
a lagging tail, lost log records, or a witness's discarding; scripted tests, mutations and the simulator check those.
