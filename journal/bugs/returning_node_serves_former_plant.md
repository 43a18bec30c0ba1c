# A returning node answered by an outdated plant or retention

Scripts, by the model-run test that found them: returning_node_serves_former_plant, returning_node_uses_former_retention
(operator); export_keeps_stale_sensor_index, kpis_keep_stale_object_index (review); stale-retention-expires-retained-history
(storage); cut-off-node-refuses-valid-orders (record); stale_node_ignores_new_sensor, stale_retention_releases_history (identity).

- **Symptom.** The former plant with 200, 400 for new names, 410 for retained history, another object's KPIs and readings, and 204 for
  values that were not stored. Three such nodes reported complete history, and its holders deleted it.
- **Cause.** A node outside the epoch learns the commit point, but not the switches or the settings, and each route had to check
  that itself. An activation counted missing segments before it recorded the epoch's settings.
- **Fix.** A read of the commit point fails unless the node has the coordinator's switches and settings. Routes, queries and retention
  see only `ClusterView::readable_time`. `handle_guarded_request` reads the commit point before a handler by default, or else before a 400
  or 404. Ignored values of line protocol count as refusals. An activation records the settings first. A committed query for an area that a
  later revision adds keeps its 400.
- **Tests.** `test_no_route_answers_by_a_former_plant_or_retention`, which covers every route of openapi.json;
  `test_added_area_does_not_change_an_earlier_answer`; `StaleNodeTest.ACommitPointImpliesItsSettingsAndSwitches` and `AFormerRetentionDoesNotHideMissingSegments`.
- **Cost.** One read of the commit point for the current plant's documents, for a 400 or 404, and for line protocol with ignored values
  (not measured). Without a coordinator these get 503. An outdated node also gives 503 for `/v1/commit`.
- **Rejected on paper.** Requiring membership of the current epoch: an evicted node that missed nothing could answer no query.
