# The cluster view hid what it did not know

**Found by** the browser test of the dashboard. **Tests:** tests/test_dashboard_cluster_view.py.

| Symptom | Cause | Fix |
|---|---|---|
| "Active nodes 0 of 0" and "Epoch 0" | A node without a placement reports defaults | "unknown"; the test edits the status in the page |
| Refusals 80 to 99 of 500 were the "newest" | A node keeps the first 100 of a request | A note |
| "No longer kept" for "(other)" | Entries have their sources' own names | A note instead of the list |
| A wide source name hid the counts | It did not wrap | It wraps |

**Cost:** none.

**Open:** a source with readings and a constant watermark is called silent (expected-failure test). From the status
itself: "Segments to copy" can be the number of LPs, and a clock that is 30 s fast is `current`.
