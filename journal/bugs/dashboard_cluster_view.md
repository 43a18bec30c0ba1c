# The cluster view hid what it did not know

**Found by** the browser test of the dashboard. **Tests:** tests/end_to_end/dashboard/test_dashboard_cluster_view.py.

| Symptom | Cause | Fix |
|---|---|---|
| "Active nodes 0 of 0" and "Epoch 0" | A node without a placement reports defaults | "unknown"; the test edits the status in the page |
| Refusals 80 to 99 of 500 were the "newest" | A node keeps the first 100 of a request | A note |
| "No longer kept" for "(other)" | Entries have their sources' own names | A note instead of the list |
| A wide source name hid the counts | It did not wrap | It wraps |

**Cost:** none.

A source with readings and a constant watermark was called silent; the status has only the watermark, so the page
says that it does not advance. "Segments to copy" showed the recovery's placeholder, which `counts_known` now marks
(the test edits the status in the page). A watermark over 2 s in the future is `ahead` in the page, and still `current` in the API.

When the quorum was lost, the first status took 2 s, so the serving node briefly showed `no answer`. While a status is
pending, the page now requests `/healthz` every 0.6 s, and shows `status delayed` if that answers
(`test_running_node_with_a_late_status_is_not_called_silent`). A longer timeout would have hidden a paused node for longer.
