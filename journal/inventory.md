# Inventories and manual corrections

## Problem

An inventory names bodies by ID, and the model may have such a body anywhere. No cut may have an ID twice. Only a plant with readers has a
directory that follows its parts, and a plant that uses no inventories must not pay for them.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| The API looks the bodies up at the commit point | They move before the request takes effect, and a replay of other readings could give duplicates |
| Every plant keeps the directory | One more zero-delay event, usually to another node, for each hand-off |
| One reading for each object, as for `watch` | 60,000 logged readings for each ID on the reference plant |
| A census that freezes all objects | Three broadcasts, and a check in each hand-off. The searches of gates move parts without that check. |
| A census in an instant without other events | Chosen |

## The census

Readings register each ID at its home object. 1 ns later, the first object broadcasts through a tree of two levels, and each object sends the IDs of its parts to their homes.

Events are ordered by depth within an instant, so a depth is a barrier for the whole plant without any reply. All other activity of an instant starts at depth 0, and
advances the clocks of its object. An object that finds its clocks at the present, or that is locked, therefore aborts the census, which is repeated after 2, 4, 8, ... ns.
The readings precede the request's time by 1 µs, which leaves room for nine attempts.

| Depth | Step |
|---|---|
| 0 to 2 | Broadcast |
| 3 | Homes learn the holders; the first object learns of busy ones |
| 4, 5 | Broadcast of an abort |
| 6 to 8 | Homes send claims, holders send copies |
| 9, 10 | Listed objects [correct the flows and gates](inventory-accounting.md) |
| 11 | Holders release the claimed parts; listed objects withdraw their unlisted parts and place the others |

At first, holders released their parts at depth 7. The property test found the flaw at seed 139: an emptied station granted a credit before the placement, and then held two parts.

Delivered parts wait in records until the placement. In slots they would grow a station's ring beyond one slot, which would keep it off the specialized handlers for good.

A part in transit is a pending event, which a handler cannot cancel. Its `InTransitRecord` gets the ID zero: queries count it as withdrawn, and it is dropped on arrival.

The only additions to the usual paths are a flag test where a source numbers a part, and a comparison when an announced part reaches a transfer.

## The reference plant

Five nodes shared one machine with 32 cores and a load of about 150. The ground truth was `simulate` with another seed after 1 h. `twinwarp inventory` and `twinwarp change` return once their time is
committed, which takes 2.2 s for a stop. In every run, all sampled objects had the listed bodies, and `verify` passed.

| Request | Seconds | Changes of epoch |
|---|---|---|
| 94,588 bodies in all objects but the assemblies | 5.9, 5.8 | 3, 2 |
| 6,212 bodies in the first tenth | 4.2 | 1 |
| One `move_to` | 2.3, 2.4, 4.9 | 0, 0, 3 |

The largest node peaked at 696 MB. The nodes fell silent about when the census was committed. Two changes followed: each group of 1,024 objects
forwards one request for a census instead of one for each object, and a Bloom filter of 64 bits keeps a single correction from reporting all 95,000 parts.
Afterwards, at a load of about 80, four moves took 2.4 to 2.6 s, and the three with a recorded epoch changed none. The whole inventory took 9.2 s with 5 changes of epoch, and a peak of 773 MB.

## The stall

A profile of 137,729 bodies on five local nodes showed four tasks whose length followed the plant's size. The timeout for a silent primary is 150 ms.

| Task | CPU time | Change |
|---|---|---|
| Exporting and sending the history of the instant | Up to 159 ms for the export alone | A batch has at most 1,024 objects. The others count as revised, so GVT waits for them as after a rollback. |
| Applying that batch on four members | 673 ms in all, in a few tasks | The same |
| Undoing the speculative census to free memory | 141 ms | At most 1,024 objects in one step, the senders of broadcasts last |
| Purging cancelled events, which sorted the queue twice | 157 ms | It erases them in place |

Two attempts fell short. Splitting only the log record left the export in one task, and was removed. With bounded batches but no flow control, the longest task took 77 ms, yet
two of four requests still changed the epoch: elections took up to 204 ms, probably behind the batches on the live lane. Each part now waits until the last is durable.
Two requests then changed no epoch at a load average of 45, and stalled commit for 1.6 and 2.2 s.

On a loaded host, 123,209 bodies on five nodes later took the lag to 5.5 s, with five changes of epoch, and to 12.3 s on four shared cores. In the first run each protocol thread used 4.0 to 4.5 s.
Executing events was 29% of the samples, writing batches 17% and applying them 14%; memory copies were 13%. No single function explains the stall, and each epoch repeats the census.
[A later profile over time](bugs/plant_inventory_stalls_commit.md) found that most of this work could be done before commit waits for it.
