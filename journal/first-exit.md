# A body counts at its first exit from an area

Model version 4 decided from the links which exits were repair trips or repeats. For 100 bodies, an area had 143 jobs in a
loop through a split, and 74 if its repair returned only some. The links cannot tell where a body goes next, so the body
must carry what it has left.

| Option | Result |
|---|---|
| One bit for each area | Exact, but 64 nested loops need 128 bits |
| One number: the highest flow rank | Needs one order of all areas. It misses jobs of parallel areas, of a shared repair area, and of routes with different orders. Not built. |
| One rank for each chain of dominators | Chosen. If every path to B passes A, a body that has left B has left A. So n such areas share log2(n + 1) bits, and the result is exact. |

The marks are cleared when a body leaves a strongly connected component of the area graph, so each component has all 16 bits.
An area that no body can enter twice needs none. One that gets none [records IDs](bugs/many_looped_areas_count_every_exit.md) instead.

The first plan took the bits from `unit_count`. That lowers a documented limit, and changes stored part totals.
The previous object needs only 22 of its 32 bits, which gives 10, and the former loop depth gives 6.

## What failed

- A repair area first shared the chain of the area before it. A body in repair at the upgrade has not yet counted in that
  area, and its exit from the repair marked both: 21 jobs for 40 bodies. The main flow now gets its own bit fields.
  A repair trip through a later area of the main flow still lost that job, so such a trip's exit now counts in the first event after the upgrade.
