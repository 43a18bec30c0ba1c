# The plant view misled after an edit

**Found by** the browser test of the dashboard. **Tests:** tests/end_to_end/dashboard/test_dashboard_edits.py.

| Symptom | Cause | Fix |
|---|---|---|
| After a rename or a swap of names, the selected station was absent or another one | The selection is a name | `RenameNotice` follows `renamed_from` through the revisions, in both directions, and links to the name |
| A renamed area had 1.6 instead of 62 jobs/h | The API divided by the whole interval | The API's own fix; the panel shows its `covered_seconds` |
| A scrapped body had "Left the plant", like a shipped one | No departure record | The panel says that the fate is unknown |
| An absent area showed the plant's down objects and alarms | No area meant no filter | A message |
| A station out of service was only "starved" | `structure.removed` was not read | A badge |
| A link with `+01:00`, nanoseconds or a truncated time opened Live | `+` was decoded as a space; NaN meant Live | The first two are parsed, and the last gets a message |

**Cost:** when the revision changes under a selected object, the page fetches the plant file of each revision
since the selection; not measured. The layout has no stable index that could replace this.

An earlier reading got an edited unit; the panel now fetches the sensors of the reading's revision, and shows no unit
if the names differ there. The map had no notion of a station out of service; `out_of_service_objects` lists them, and
they do not count toward stalled areas. A sensor out of service has a badge. Browsers removed the names `.` and `..`
from paths, so the router accepts `$.` and `$..`; those two literal names now need `%24`.

The list of alarms had the same fault with units. `GET /v1/alarms?detail=full` now has `value_time`, with which the page
finds the unit in the same way (`test_alarm_keeps_its_unit_after_an_edit`). The API's `unit` stays that of the queried revision.
