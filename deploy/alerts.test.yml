# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy gateway and node raise no alert
    interval: 1m
    input_series:
      - { series: up, values: 1x10 }
      - { series: sodalis_gateway_last_result_timestamp_seconds, values: 0+60x10 }
      - { series: sodalis_group_result_age_seconds, values: 2x10 }
      - { series: 'sodalis_gateway_results_total{status="failed"}', values: 1x10 }
      - { series: 'sodalis_gateway_problem{kind="epochs_withheld"}', values: 0x10 }
      - { series: sodalis_result_members, values: 40x10 }
      - { series: sodalis_result_contributors, values: 38x10 }
      - { series: sodalis_result_partial_contributors, values: 1x10 }
      - { series: 'sodalis_gateway_problem{kind="member_absent"}', values: 0x10 }
      - { series: sodalis_gateway_group_reachable, values: 1x10 }
      - { series: sodalis_gateway_alarms, values: 0x10 }
      - { series: sodalis_gateway_own_sources, values: 0x10 }
      - { series: sodalis_gateway_own_floods, values: 0x10 }
      - { series: 'sodalis_result_flood_packets_per_second{vector="ntp"}', values: 100000x10 }
      - { series: sodalis_gateway_late_sketches_total, values: 1x10 }
      - { series: 'sodalis_gateway_problem{kind="disk_failing"}', values: 0x10 }
      - { series: sodalis_history_errors_total, values: 0x10 }
      - { series: sodalis_blocklist_failed_updates_total, values: 0x10 }
      - { series: sodalis_blocklist_omitted_entries, values: 0x10 }
      - { series: sodalis_webhook_failing, values: 0x10 }
      - { series: sodalis_intake_collector_up, values: 1x10 }
      - { series: 'sodalis_gateway_problem{kind="no_flows"}', values: 0x10 }
      - { series: sodalis_collector_datagrams_total, values: 0+1000x10 }
      - { series: sodalis_collector_records_total, values: 0+1000x10 }
      - { series: sodalis_collector_kernel_drops_total, values: 0x10 }
      - { series: sodalis_collector_records_without_interval_total, values: 0x10 }
      - { series: sodalis_gateway_clock_skew_seconds, values: 0.1x10 }
      - { series: sodalis_certificate_expiry_timestamp_seconds, values: 9000000x10 }
      - { series: 'sodalis_gateway_problem{kind="operator_unapproved"}', values: 0x10 }
      - { series: sodalis_group_live_nodes, values: 3x10 }
      - { series: sodalis_group_nodes, values: 3x10 }
      - { series: sodalis_node_is_slow, values: 0x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: up, values: 1 0x9 }
      - { series: sodalis_gateway_last_result_timestamp_seconds, values: 0x10 }
      - { series: sodalis_group_result_age_seconds, values: 2x10 }
      - { series: 'sodalis_gateway_results_total{status="failed"}', values: 0+6x10 }
      - { series: 'sodalis_gateway_problem{kind="epochs_withheld"}', values: 1x10 }
      - { series: sodalis_result_members, values: 40x10 }
      - { series: sodalis_result_contributors, values: 32x10 }
      - { series: sodalis_result_partial_contributors, values: 3x10 }
      - { series: 'sodalis_gateway_problem{kind="member_absent"}', values: 1x10 }
      - { series: sodalis_gateway_group_reachable, values: 0x10 }
      - { series: sodalis_gateway_alarms, values: 1x10 }
      - { series: sodalis_gateway_own_sources, values: 1x10 }
      - { series: sodalis_gateway_own_floods, values: 1x10 }
      - { series: sodalis_gateway_late_sketches_total, values: 0+1x10 }
      - { series: 'sodalis_gateway_problem{kind="disk_failing"}', values: 1x10 }
      - { series: 'sodalis_gateway_problem{kind="store_damaged"}', values: 1x10 }
      - { series: sodalis_history_errors_total, values: 0+1x10 }
      - { series: sodalis_blocklist_failed_updates_total, values: 0+1x10 }
      - { series: sodalis_blocklist_omitted_entries, values: 9x10 }
      - { series: sodalis_webhook_failing, values: 1x10 }
      - { series: sodalis_intake_collector_up, values: 0x10 }
      # A separate collector's records from before the gateway's start.
      - { series: sodalis_collector_records_total, values: 1000x10 }
      - { series: 'sodalis_gateway_problem{kind="no_flows"}', values: 1x10 }
      - { series: sodalis_collector_datagrams_total, values: 1000x10 }
      - { series: sodalis_collector_kernel_drops_total, values: 0+1x10 }
      - { series: sodalis_collector_records_without_interval_total, values: 0+1x10 }
      - { series: sodalis_gateway_clock_skew_seconds, values: -0.6x10 }
      - { series: sodalis_certificate_expiry_timestamp_seconds, values: 86400x10 }
      - { series: 'sodalis_gateway_problem{kind="operator_unapproved"}', values: 1x10 }
      - { series: sodalis_group_live_nodes, values: 1x10 }
      - { series: sodalis_group_nodes, values: 3x10 }
      - { series: sodalis_node_is_slow, values: 1x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ value: 27 }]
  - name: an exporter that sends only templates is silent
    interval: 1m
    input_series:
      - { series: 'sodalis_collector_datagrams_total{exporter="192.0.2.1"}', values: 1000+2x10 }
      - { series: 'sodalis_collector_records_total{exporter="192.0.2.1"}', values: 1000x10 }
    alert_rule_test:
      - alertname: SodalisExporterSilent
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, exporter: 192.0.2.1 }
            exp_annotations: { summary: Exporter 192.0.2.1 has sent no flow record for 5 minutes }
  - name: many own hosts raise one alert
    interval: 1m
    input_series:
      - { series: sodalis_gateway_own_sources, values: 152x1 }
      - { series: 'sodalis_gateway_own_source_listed{prefix="198.18.0.7/32"}', values: 1x1 }
      - { series: 'sodalis_gateway_own_source_listed{prefix="198.18.0.8/32"}', values: 1x1 }
    alert_rule_test:
      - alertname: SodalisOwnPrefixListed
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Other members report 152 of this member's addresses; run sodalis own-sources" }
  - name: two floods raise one alert, which names both
    interval: 15s
    input_series:
      - { series: 'sodalis_gateway_own_floods{instance="m01"}', values: 0 2x4 }
      - series: sodalis_gateway_own_flood_packets_per_second{instance="m01",destination="198.18.0.0/24",vector="ntp",shared="false"}
        values: _ 2000000x4
      - series: sodalis_gateway_own_flood_packets_per_second{instance="m01",destination="198.18.1.0/24",vector="syn",shared="true"}
        values: _ 150000x4
    alert_rule_test:
      - alertname: SodalisMemberFlooded
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: m01 }
            exp_annotations:
              summary: This member is flooded
              description: |
                198.18.0.0/24 is flooded with ntp at 2M pps (shared: false).
                198.18.1.0/24 is flooded with syn at 150k pps (shared: true).
  - name: a long scrape interval does not make a current result look old
    interval: 3m
    input_series:
      - { series: sodalis_gateway_last_result_timestamp_seconds, values: -11+180x3 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
  - name: one missing group of four, a failed evaluation and a shortened retention are warnings
    interval: 1m
    input_series:
      - { series: 'sodalis_gateway_problem{kind="group_missing"}', values: 1x10 }
      - { series: 'sodalis_gateway_group_reachable{group="d"}', values: 1x10 }
      - { series: 'sodalis_gateway_results_total{status="failed"}', values: 0x10 }
      - { series: sodalis_evaluation_failures_total, values: 0+1x10 }
      - { series: sodalis_ledger_effective_retention_seconds, values: 3600x10 }
      - { series: sodalis_ledger_configured_retention_seconds, values: 604800x10 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SodalisEvaluationFailed", severity="warning"}', value: 1 }
          - { labels: '{alertname="SodalisGroupMissing", severity="warning"}', value: 1 }
          - { labels: '{alertname="SodalisRetentionShortened", severity="warning"}', value: 1 }
  - name: nodes that stop during announced maintenance raise no critical alert
    interval: 1m
    input_series:
      - { series: 'up{job="sodalis", instance="a1"}', values: 1 0x9 }
      - { series: 'sodalis_group_is_in_maintenance{job="sodalis", instance="a1"}', values: 1 stale }
      - { series: 'sodalis_group_is_in_maintenance{instance="a2"}', values: 1x10 }
      - { series: 'sodalis_group_result_age_seconds{instance="a2"}', values: 0+60x10 }
      - { series: 'sodalis_group_live_nodes{instance="a2"}', values: 1x10 }
      - { series: 'sodalis_group_nodes{instance="a2"}', values: 3x10 }
    promql_expr_test:
      - { expr: 'ALERTS{severity="critical"}', eval_time: 10m, exp_samples: [] }
