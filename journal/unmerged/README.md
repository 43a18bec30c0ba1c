# Fixes that are written but not merged

None has had a full CI run or an independent test. Apply one with `git apply --3way`, and delete it here.

| Patch | Fixes | Still needs |
|---|---|---|
| `heartbeats.patch` | Regressions of 403c4a9 and b61210b, which the model-run test of those commits found: first heartbeats get no hold after an outage (13 of 30, against 6 at 37eeff9 and with the patch) or with `round_interval=3s`, and a 6 s clock step keeps an explicit hold. | A heartbeat test, the simulator, lint and docs. With `round_interval=3s` the lag stays at 6.5 s, against 4.0 s. |
| `dashboard.patch` | The dashboard's known issues. | Repeated runs, clang-tidy, the unit tests, and a review of three changed tests. |
