# An edit that moved an area's border miscounted the bodies beside it

- **Found by** an independent model-run test of the known issues.
- **Symptom.** An edit moved two stores of 40 bodies to the neighboring areas. 183 shipped bodies were 223 jobs in one area, and 143 in the next.
- **Cause.** An area counts a job at a hand-off across its border. A body that the border passed crossed it twice, or never.
- **Fix.** For each body in an object with another area, the migration compares the areas that it has left with those before and behind it.
  The area's exit adds the missing jobs at once, and makes up for the surplus with its next jobs, because totals only rise. In a loop of areas, the body gets an exit mark instead.
  What an exit has yet to make up for, also after an outage or an inventory, moves with the border.
- **Tests.** `InventoryPropertyTest`, in which half of the incidents are followed by such an edit.
- **Cost.** Model version 6. The migration searches up to 1,024 objects in each direction for each moved object with parts; not measured.
- **Left.** Parallel exits share a surplus evenly, so one without flow keeps its share.
