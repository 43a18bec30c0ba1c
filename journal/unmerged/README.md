# Fixes that are written but not merged

None has had a full CI run or an independent test. Apply one with `git apply --3way`, and delete it here.

| Patch | Fixes | Still needs |
|---|---|---|
| `dashboard.patch` | The dashboard's known issues. | Repeated runs, clang-tidy, the unit tests, and a review of three changed tests. |
