# The importer guessed at ambiguous cells

Scripts: import_total_row_becomes_variant, import_blank_share_closes_main_route, import_merged_cells_add_shifts,
import_trailing_unit_mixes_units, import_duration_joins_numbers, import_refuses_sensor_mode. Found by the tests of the model and of the connectors.

**Symptom.** Wrong weights, routes, shifts and durations without an error; the column `mode` was refused.

**Cause.** Each cell was converted alone and got a default if it was empty, whatever the cells beside it implied.

**Fix.** A total row is skipped if it has the sum. These are errors: a missing share, percentages beside weights above 1, empty
`days` or `kind` that a merged cell would fill differently, a trailing unit that differs from the header's, two numbers in a
duration, and a time of day with an offset. A date counts as written. In a plant file, a successor that `shares` omits still
has weight 0, because stored plants must keep their meaning.

**Tests.** plant_import_test.cc, from `AmbiguousDurationsAreErrors` on.

**Cost.** Some tables that were imported as intended now need their empty cells filled.
