groups:
  - name: sodalis
    rules:
      - alert: SodalisResultOld
        expr: >
          time() - sodalis_gateway_last_result_timestamp_seconds > 60
          or sodalis_group_result_age_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No epoch has become final for a minute; run sodalis status" }
      - alert: SodalisEpochsFailing
        expr: increase(sodalis_gateway_results_total{status="failed"}[5m]) > 3
        labels: { severity: critical }
        annotations: { summary: "Epochs are failing; a group may have lost its majority" }
      - alert: SodalisReceiptContradicted
        expr: sodalis_gateway_alarms > 0
        labels: { severity: critical }
        annotations: { summary: "A result omits an acknowledged submission" }
      - alert: SodalisOwnPrefixListed
        expr: sodalis_gateway_own_sources > 0
        labels: { severity: critical }
        annotations: { summary: "A result lists this member's own address space; run sodalis explain" }
      - alert: SodalisSketchLate
        expr: increase(sodalis_gateway_late_sketches_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A sketch missed its upload, so its votes count an epoch late; the gateway needs more CPU time" }
      - alert: SodalisBlocklistUpdateFailing
        expr: increase(sodalis_blocklist_failed_updates_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A blocklist output could not be updated; see the log" }
      - alert: SodalisExporterSilent
        expr: increase(sodalis_collector_datagrams_total[5m]) == 0
        labels: { severity: warning }
        annotations: { summary: "Exporter {{ $labels.exporter }} has sent nothing for 5 minutes" }
      - alert: SodalisDatagramsDropped
        expr: increase(sodalis_collector_kernel_drops_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "The socket {{ $labels.listener }} drops datagrams" }
      - alert: SodalisSamplingIntervalUnknown
        expr: increase(sodalis_collector_records_without_interval_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Exporter {{ $labels.exporter }} states no sampling interval, so floods may be missed; set default_sampling_interval" }
      - alert: SodalisClockSkew
        expr: abs(sodalis_gateway_clock_skew_seconds) > 0.5 or abs(sodalis_clock_skew_seconds) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "This host's clock is {{ $value }} s from the consortium's" }
      - alert: SodalisCertificateExpiring
        expr: sodalis_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate expires within 30 days; run sodalis keys issue" }
      - alert: SodalisConfigurationRefused
        expr: sodalis_refused_configuration_version > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Version {{ $value }} needs approval, or was refused; see the log" }
      - alert: SodalisNodeDown
        expr: sodalis_group_live_nodes < sodalis_group_nodes
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A node of this group is down; run sodalis group list" }
