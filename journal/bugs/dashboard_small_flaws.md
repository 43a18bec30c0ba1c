# The dashboard lost selections and misdescribed bodies

**Found by** an independent model-run test in Chromium. Each test is in `test_dashboard_selection.py`, except for the last, and fails on the former code.

| Symptom | Cause | Fix |
|---|---|---|
| A body that got its real ID had "left the plant" | The model records no renaming of a generated ID | `GET /v1/parts/ID` bisects for the instant of the disappearance, and gives `renamed_to` (`test_part_renaming.py`). That costs about 20 reads of at most six LPs, in plants with readers. |
| Losses by cause were not dimmed without a node | Only polled answers could be stale | So can each answer that follows the commit point |
| A late order's link found no body | The panel knew only bodies | It shows the order |
| An alarm had 17 digits | The list of alarms lacks the limits that the rounding of sensors uses | Six digits, marked with ≈ |
| Another time closed a trend | Its state was inside the content that a load removes | The panel holds it |
| A renamed area lost its selection | Areas have no `renamed_from` | The selection follows the area's objects into a new area |
| A removed station was searched as a body | A former name counted only if the object still existed | It always counts |
| A phone clipped "Live" | Three columns in 390 px | Two rows |
| A comparison omitted its undecided orders | No such row | `test_comparison_counts_its_undecided_orders` |

**What failed.** Matching the real ID by the part's arrival time: a renaming starts a new trace. Looking only in the part's last object: a reader admits and renames in one instant.
Any sole new ID nearby: an independent model-run test showed that parts which ship or are withdrawn in that instant then named it too. Now only one generated ID may have disappeared beside it.
The field for all history: the stored clusters of earlier releases must give their recorded answers.
