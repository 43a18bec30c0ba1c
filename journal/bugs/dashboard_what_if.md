# The what-if view asked or answered another question

**Found by** the browser test of the dashboard. **Tests:** tests/end_to_end/dashboard/test_dashboard_what_if_questions.py.

| Symptom | Cause | Fix |
|---|---|---|
| "Leaves within the horizon" for a later departure | The probability covers the extension | Both counts, from the API's `within_horizon` |
| `1h; 4h;` doubled the cost | The empty entry became a common change | A message |
| A stop before the window ranked best | Its start was not shown | `EarlyChangeNotice` |
| Rank and target seemed to be an area's | No label | "whole plant", the target and its interval |
| An exception for a result without the URL's area | An unchecked lookup | A message, and the plant |
| `all` became an alternative; a weight was dropped or 0; `-2m` gave 1 ms; only the last ID was checked | No validation | `all` means each alternative; messages for the rest |
| Run did nothing; a window with `Z` was refused; errors stayed after Back | A watch read its hidden start; the window was split at the offset; no reset | One rule for each |
| Cancel was dropped during an export; 4e-17 was printed in full (no tests) | One shared action; no threshold | Two actions; KPIs below 1e-9 are 0 |

**Cost:** one more read for each decrease of a duration; not measured.

An excessive decrease was clamped for an area or a type, or beside another decrease; the form now checks those too.
A second Enter or click after the first response submitted again; it is ignored while the URL is unchanged.

**Open:** of over 32 objects, only the 32 with the shortest duration in the plant file are checked. The form does not
add up several changes of one duration. The API still clamps.
