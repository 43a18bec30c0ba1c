# A live change was applied in part, and its refusal named the wrong part

**Found by.** The model-run check of recorded requests (`change-refusal-names-wrong-index`) and the model-run test of the plant
model (`documented_changes_apply_partly`). A client that repeated the refused part applied a relative change twice.

**Cause.** `after` was not checked against `max_ahead`, so the primaries refused only those readings. Refusals were numbered
after the readings had been sorted.

**Fix.** Such a request gets 400 and stores nothing. Each reading keeps the index of its change or order.

**Test.** `tests/end_to_end/api/test_change_refusals.py`.

**Cost.** None.
