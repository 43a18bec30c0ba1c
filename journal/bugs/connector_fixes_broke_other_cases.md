# Fixes to the connectors broke cases that had worked

**Found by** an independent model-run test, which reviewed those fixes and compared them with the previous release.

## OPC UA

The tests are in `tests/end_to_end/connectors/opcua_unit_tests.py`, and the stop is in `test_no_value_is_lost_while_each_side_is_killed`.

| Symptom | Cause | Fix |
|---|---|---|
| A restart scrapped a second body for one level verdict. | The bridge stored the unchanged value after bad quality, which the model takes for a change. | An initial or read verdict is stored only if it is a pass. A level's repetitions are not requested. |
| The first start after an upgrade lost the queued values, without bad quality. | The subscription's key had new parts, and without a progress file no gap was marked. | The bridge adopts the old subscription. If that lacks repeated values or a current keep-alive, it is drained and then replaced. Without a progress file, a gap starts shortly after the hold's watermark. |
| After SIGTERM, `restate` gave 13 jobs for a stopped station. A stop also voided the values of a second bridge. | The bridge wrote ordinary nulls for all tags. | It writes none. It waits until it is behind, so that the cluster logs its close from its watermark on. |

Keeping the last good verdict in the model would cover every writer, but changes a state record. So a writer that sends `scrap`, bad quality and `scrap` for a level still scraps two bodies.

**Cost.** A stop takes about 2 s, for which the commit point waits. Sensors that are no KPI sensors get no bad quality at a stop.
After a gap, a level verdict that is no pass keeps its bad quality until it changes.

## MQTT

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an ACL for one Sparkplug device, its counter nearly always had bad quality. | The messages of other devices were gaps, since a broker may deny the wider subscription silently. | A gap is a loss only if `--topic` covers the edge node, or the wider subscription has delivered a message. Otherwise the bridge warns once. | `GapIsALossOnlyIfOtherDevicesAreVisible` |
| Each restart gave a live device bad quality. | Its old will was still retained. | The state file has each topic's last will. A retained one applies only if it differs and has QoS 0; the session queues the others. | `RetainedWillAppliesOnceAlsoAfterARestart` |

**Cost.** With such an ACL, real losses get no bad quality. A second will with QoS 0 is missed if the bridge is away, and the device has sent no `online` since the first.
In both cases the bridge receives the same messages as without the fault.

## Files and the Python client

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In InfluxDB's CSV, the quality of `speed[y]` also nulled `speed[x]`. | Both had one canonical key. | The reader uses `SubjectIndex`, which prefers the equal name and pairs no different units. | `InfluxQualityDescribesNoSiblingField` |
| `TAG (m/s2)` lost `TAG Quality`. Of two units of a tag, only the first had it. | A final digit meant an index, and a quality had one column. | An index has only digits and commas. A quality describes each unit. | `QualityDescribesEachUnitOfItsTagButNoIndex` |
| `Due (CET)` with offsets, `Due (ISO 8601)` and `Due Week` beside `due` were refused. | The header alone decided. | Only a cell without an offset needs the zone. Beside the due time, only a date or time is a part of it. | `DueTimeWithAnOffsetNeedsNoZoneAndNoOtherColumn` |
| `20 Celsius` was refused for `°C`. | Units had no names. | Common names equal their symbols. | `NameOfAUnitEqualsItsSymbol` |
| `iterate_events` yielded nothing for an iterator of types. | A membership test consumed it. | It is copied first. | `test_search_for_events_asks_for_markers` |
