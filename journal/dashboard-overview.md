# The overview names what stands still

## Problem

The map was developed on the reference plant, whose 80 areas form a grid of equal boxes. On
`examples/car-plant.json`, nine bands of very different heights, screenshots showed:

- At 1366 x 650, four areas had no name, since a name needed a box of 24 px. The unlabeled mark of
  `ecoat` (13 px) filled the whole box, as if everything in it were down.
- With objects visible, a name was drawn above its box, and so inside the box of the previous area.
- Two hours after a stop, the blocked and the starved area were both 70% green. Robots are 112 of the
  159 objects of `underbody`, and the model called them working. The model now derives their status.
- A station that a change had inserted was in neither the layout nor the map.

## Names

| Option | Result |
|---|---|
| Above the box | The gap between bands is 0.6 of the grid pitch, 6 px at 1920 x 1000; the text needs 11 px |
| The first free one of several positions | Not built: names would move with the zoom, and the widest bands have no free side |
| Inside, over the content, with an outline | Covers the first objects of a thin band. Kept for areas that lie side by side. |
| A column of 84 px inside each box, if no area is beside another | Chosen: nine of nine names at 1024, 1366 and 1920 px, for 10% of the bars' width at 1366 px |

The mark moved to the right end, away from the name. The test records the canvas calls and checks that
each outline contains exactly one name; the earlier pixel test could not see a wrong label.

## Stalled areas

The list counts only stations. Conveyors are starved most of the time in a running line, and history of
earlier model versions keeps its working robots. "No station works" would miss an area whose feeder
is still filling a buffer, so the threshold is 80% waiting or down. That figure is a judgment: the running
car plant has about 8% of its station time starved or blocked.

## Inserted objects and alarm values

Committed answers must not change with a release, so the new fields of `/v1/map` and `/v1/alarms` need
`detail=full`. A separate route would have restored every LP a second time for each poll. The page appends
inserted objects to its geometry, so lists, marks, search and the what-if form need no special case.

The page used to filter the newest 1,000 alarms by area, and so said "None" for an area with only older
ones. The nodes now filter before the limit.

## Late and silent sources

Status has the state `expired` for both, and the page said "No data from" for a gateway that was only
slow. A new state would break programs that compare with `expired`, so the page watches whether the
watermark advances. That relied on undocumented behavior: a rewrite of the source table froze the
watermark of a lost source, and only the browser test noticed.
