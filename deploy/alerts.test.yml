# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy gateway and node raise no alert
    interval: 1m
    input_series:
      - { series: sodalis_gateway_last_result_timestamp_seconds, values: 0+60x10 }
      - { series: sodalis_group_result_age_seconds, values: 2x10 }
      - { series: 'sodalis_gateway_results_total{status="published"}', values: 0+6x10 }
      - { series: sodalis_gateway_own_sources, values: 0x10 }
      - { series: sodalis_gateway_late_sketches_total, values: 1x10 }
      - { series: sodalis_collector_datagrams_total, values: 0+1000x10 }
      - { series: sodalis_gateway_clock_skew_seconds, values: 0.1x10 }
      - { series: sodalis_group_live_nodes, values: 3x10 }
      - { series: sodalis_group_nodes, values: 3x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: sodalis_gateway_last_result_timestamp_seconds, values: 0x10 }
      - { series: 'sodalis_gateway_results_total{status="failed"}', values: 0+6x10 }
      - { series: sodalis_gateway_alarms, values: 1x10 }
      - { series: sodalis_gateway_own_sources, values: 1x10 }
      - { series: sodalis_gateway_late_sketches_total, values: 0+1x10 }
      - { series: sodalis_blocklist_failed_updates_total, values: 0+1x10 }
      - { series: sodalis_collector_datagrams_total, values: 1000x10 }
      - { series: sodalis_collector_kernel_drops_total, values: 0+1x10 }
      - { series: sodalis_collector_records_without_interval_total, values: 0+1x10 }
      - { series: sodalis_gateway_clock_skew_seconds, values: -0.6x10 }
      - { series: sodalis_certificate_expiry_timestamp_seconds, values: 86400x10 }
      - { series: sodalis_refused_configuration_version, values: 2x10 }
      - { series: sodalis_group_live_nodes, values: 2x10 }
      - { series: sodalis_group_nodes, values: 3x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ value: 13 }]
