# Jobs and gates after an inventory

## Problem

A [census](inventory.md) set the contents and nothing else, so jobs, debts and outage records [still described the former contents](bugs/inventory_corrects_body_twice.md).

## Options

| Option | Result |
|---|---|
| Write off the debts of adjacent gates | Rejected on paper: the jobs that passed as a debt stay, and a partial inventory loses the counter's evidence |
| Derive all flows from the changed contents | Rejected on paper: it cannot tell a flow error from the unknown contents at the start |
| One object computes all corrections | Rejected on paper: one event whose length follows the plant's size |
| Correct the way of each known body, and let counters settle the rest | Chosen |

## Design

1. **A moved body** has come by the main flow to its holder in the model, and to the listing object in the plant. Both ways are followed upstream until they meet.
   The links of the first lose a job, and those of the second get one; so do their gates. A shipped body's holder is its sink, which recalls it.
   In a loop of areas, exit marks replace the correction. The listing object sends one message for each link, and one for each body and reader.
2. **A listed object** tells the next gates its capacity, and its unknown bodies minus its withdrawn parts: its *gain*.
3. **A counter** keeps the debt that the unlisted slots can explain. The rest goes downstream as a correction of the jobs, which the gains there absorb, up to the next closed gate or the sink.
   So two exchanged IDs cancel, and the output stays that of the counter. A negative debt never stays, since the reported jobs were ahead of the listed bodies.
4. **A reader** with at least half of its section listed ends its recovery.

5. **A reader's withdrawal** after an outage is absorbed by the gains since the outage began, like a counter's correction. It also takes parts out of transfers.
6. **The remaining gains** behind a settled counter are flow errors, since what it has supplied and nobody lists has left. A second message collects them through the listed objects and their repair branches.
   An object's first inventory only sets its baseline. It passes counters in loops, which cannot tell a body from its second pass.
7. **An omitted body that has failed an inspection** is offered to its sink, which accepts one for each body that it recalls. It then moves to the sink as in step 1, so [an exchange of two IDs](bugs/inventory_loses_exchanged_bodies.md) changes no job.

Steps 1 to 4 precede the placement by two event depths, because a placement can resume the flow.

## Results

`InventoryPropertyTest` runs three areas with lanes, transfers, random gates and, for a third of the seeds, repair loops. Two incidents hit each plant, half of them followed by
an edit of a border. The plant then runs empty, and fails if the output, an area's jobs or the contents differ from the truth by over one body. Of 60 seeds, these failed before and after:

| Incident | IDs from a source reader | From orders | From the inventory alone |
|---|---|---|---|
| A stop, then an inventory | 59, 5 | 60, 4 | 60, 60 |
| A stop with an outage, then an inventory | 60, 33 | 60, 8 | 40, 26 |
| An inventory during that outage | 59, 52 | 60, 8 | 40, 27 |
| An outage of the running plant, then an inventory | 40, 14 | 33, 10 | 33, 18 |
| An inventory of the running plant | 33, 3 | 31, 2 | 33, 13 |
| Edits alone | 36, 2 | 40, 0 | 40, 0 |

That is 817 and 285 of 1,080 plants. 21 that had passed now fail: 20 by two to four bodies, and one, with an inventory during an outage of the source's reader, by 35 jobs of an area.

[Steps 5 and 6](bugs/inventory_leaves_area_jobs_wrong.md) took that to 128, most of which are a first inventory of generated parts. With an inventory at the start, it is 36.

## Left

- At a first inventory, or without a counter before them, the jobs of generated parts that an inventory replaces stay.
- What passes in an outage of a running plant with readers is an estimate, and an inventory can leave one job of its error.
- The verdicts of an outage are unknown, and counters and readers in a loop [drift](tracking-oracle.md) without any inventory.
- Without a common predecessor, or beyond 4,096 links, a move corrects only a shipment.
