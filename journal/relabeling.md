# Differential runs that ignore which part it is

## Problem

A station stop executed 14% of the reference plant's events and 19% of the coupled plant's, although the times of stations
differed in under 5% of either. Half of the lines whose stations differed at all differed only in which part they held: a
delayed body changes the order at a merge, and every line downstream then gets other IDs at the same times.

## Design

A part's ID, variant and color are its *label*. An input that equals the recorded one except for its label leaves the tile
inactive, and a map keeps the simulated label under the recorded ID. The label is restored when the part reaches an active
tile, or when its tile is activated. That needs unique IDs, which is an invariant of the plant.

A tile that reads a field, such as a paint shop that batches colors, is activated by the first part in which that field differs.
The recording lists the fields that each tile reads. They come from the fork's states, since a live change can set a batch size or watch a body.

| Option | Assessment |
|---|---|
| Leave labels out of the digest, and let inactive tiles keep wrong ones | A batch or a changeover downstream would see wrong colors. |
| Detect each read of a label in the handler | Needs no list, but slows every run, and a recording would depend on which parts came. |
| A list of the rules that read a label | Chosen. It must follow the rules, so `LocalRunTest` has a plant for each entry, and compares random plants. |

The first version of that test passed without exercising the map. It changed labels with 60 orders, whose queries went to the
home objects of their IDs, and so activated every tile. With an empty list, the test now fails for each kind of object.

[The cost of a what-if](what-if-cost.md) has the gain.
