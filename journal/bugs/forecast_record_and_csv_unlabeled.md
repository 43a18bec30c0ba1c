# Two speculative responses had no label

Scripts: `forecast_record_and_csv_unlabeled`.

**Found by.** The model-run test of earlier leads.

**Cause.** An omission.

**Fix.** The forecast record has `consistency`. The CSV has the header `Twinwarp-Consistency`, since a column would
change the exports of stored scenarios.

**Test.** `test_forecast_record_and_csv_are_labeled_speculative`.

**Cost.** None.
