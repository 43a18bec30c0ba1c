# Run by tools/check-alerts.
rule_files: [alerts.yml]
tests:
  - name: A healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="twinwarp", instance="a"}', values: 1x30}
      - {series: 'twinwarp_ready{job="twinwarp", instance="a"}', values: 1x30}
      - {series: 'twinwarp_coordinator{job="twinwarp", instance="a"}', values: 1x30}
      - {series: 'twinwarp_coordinator{job="twinwarp", instance="b"}', values: 0x30}
      - {series: 'twinwarp_commit_lag_seconds{job="twinwarp", instance="a"}', values: 1.1x30}
      - {series: 'twinwarp_cluster_voters{job="twinwarp"}', values: 5x30}
      - {series: 'twinwarp_cluster_zone_risk{job="twinwarp"}', values: 0x30}
      - {series: 'twinwarp_missing_segments{job="twinwarp"}', values: 900-10x30}
      - {series: 'twinwarp_cluster_evictions_total{job="twinwarp"}', values: 7x30}
      - {series: 'twinwarp_disk_free_bytes{job="twinwarp"}', values: 20x30}
      - {series: 'twinwarp_disk_total_bytes{job="twinwarp"}', values: 100x30}
      - {series: 'twinwarp_storage_failures_total{job="twinwarp"}', values: 1x30}
      - {series: 'twinwarp_damaged_segments_total{job="twinwarp"}', values: 0x30}
      - {series: 'twinwarp_scrub_age_seconds{job="twinwarp"}', values: 345600x30}
      # The clock of a test starts at 0, so this is in 61 days.
      - {series: 'twinwarp_certificate_expiry_timestamp_seconds{job="twinwarp"}', values: 5270400x30}
      - {series: 'twinwarp_accepted_readings_total{job="twinwarp"}', values: 0+1000x30}
      - {series: 'twinwarp_refused_readings_total{job="twinwarp"}', values: 0+1x30}
      - {series: 'twinwarp_source_lag_seconds{job="twinwarp", source="s"}', values: 0.2x30}
      - {series: 'twinwarp_committed_events_total{job="twinwarp"}', values: 0+100000x30}
      - {series: 'twinwarp_rolled_back_events_total{job="twinwarp"}', values: 0+100000x30}
      - {series: 'twinwarp_cluster_failed_objects{job="twinwarp"}', values: 0x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  - name: Each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="twinwarp", instance="a"}', values: 0x30}
      - {series: 'twinwarp_coordinator{job="twinwarp"}', values: 0x30}
      - {series: 'twinwarp_commit_lag_seconds{job="twinwarp"}', values: 3x30}
      - {series: 'twinwarp_cluster_voters{job="twinwarp"}', values: 4x30}
      - {series: 'twinwarp_cluster_zone_risk{job="twinwarp"}', values: 1x30}
      - {series: 'twinwarp_missing_segments{job="twinwarp"}', values: 900x30}
      - {series: 'twinwarp_forecast_late_orders{job="twinwarp"}', values: 2x30}
      - {series: 'twinwarp_cluster_evictions_total{job="twinwarp"}', values: 0+1x30}
      - {series: 'twinwarp_disk_free_bytes{job="twinwarp"}', values: 10x30}
      - {series: 'twinwarp_disk_total_bytes{job="twinwarp"}', values: 100x30}
      - {series: 'twinwarp_storage_failures_total{job="twinwarp"}', values: 0+1x30}
      - {series: 'twinwarp_damaged_segments_total{job="twinwarp"}', values: 0+1x30}
      - {series: 'twinwarp_scrub_age_seconds{job="twinwarp"}', values: 500000x30}
      - {series: 'twinwarp_certificate_expiry_timestamp_seconds{job="twinwarp"}', values: 5184000x30}
      - {series: 'twinwarp_accepted_readings_total{job="twinwarp"}', values: 0+1000x30}
      - {series: 'twinwarp_refused_readings_total{job="twinwarp"}', values: 0+3x30}
      - {series: 'twinwarp_source_lag_seconds{job="twinwarp", source="s"}', values: 3x30}
      - {series: 'twinwarp_committed_events_total{job="twinwarp"}', values: 0+100000x30}
      - {series: 'twinwarp_rolled_back_events_total{job="twinwarp"}', values: 0+300000x30}
      - {series: 'twinwarp_cluster_failed_objects{job="twinwarp"}', values: 1x30}
      - {series: 'twinwarp_sensor_disagreement_seconds{job="twinwarp", object="weld"}', values: 60+60x30}
      - {series: 'twinwarp_forecast_threshold_seconds{job="twinwarp", object="store", part_count="at_most 0"}', values: 900x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 19}]
