# docs/operating/monitoring.md says what to do about each alert.
groups:
  - name: sodalis-floods
    interval: 5s
    rules:
      - alert: SodalisMemberFlooded
        # One alert covers all destinations and vectors. The range bridges a restart of the gateway.
        expr: max_over_time(sodalis_gateway_own_floods[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: This member is flooded
          description: |-
            {{ range printf "sort_desc(topk(8, sodalis_gateway_own_flood_packets_per_second{instance=%q}))" $labels.instance | query -}}
            {{ .Labels.destination }} is flooded with {{ .Labels.vector }} at {{ humanize .Value }} pps (shared: {{ .Labels.shared }}).
            {{ end }}
  - name: sodalis
    rules:
      - alert: SodalisProcessDown
        expr: >
          up == 0 and on (job, instance)
          (up{job=~"sodalis.*"} or last_over_time(sodalis_certificate_expiry_timestamp_seconds[1d]))
          unless on (job, instance) last_over_time(sodalis_group_is_in_maintenance[12h]) == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer Prometheus" }
      - alert: SodalisResultOld
        # The age is taken at the scrape, so it does not depend on the scrape interval.
        expr: >
          timestamp(sodalis_gateway_last_result_timestamp_seconds)
          - sodalis_gateway_last_result_timestamp_seconds > 60
          or sodalis_group_result_age_seconds > 60 unless sodalis_group_is_in_maintenance == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No epoch has become final for a minute; run sodalis status" }
      - alert: SodalisEpochsFailing
        expr: increase(sodalis_gateway_results_total{status="failed"}[5m]) > 3
        labels: { severity: critical }
        annotations: { summary: "Epochs are failing; the gateway's /healthz names the missing groups" }
      - alert: SodalisEpochsWithheld
        expr: sodalis_gateway_problem{kind="epochs_withheld"} == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Every epoch is withheld, because too few members contribute in full" }
      - alert: SodalisContributorsMissing
        expr: >
          sodalis_result_contributors - sodalis_result_partial_contributors
          < 0.75 * sodalis_result_members
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Only {{ $value }} members contribute in full" }
      - alert: SodalisMemberAbsent
        expr: avg_over_time(sodalis_gateway_problem{kind="member_absent"}[1m]) > 0.5
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Results lack this member" }
      - alert: SodalisGroupUnreachable
        expr: sodalis_gateway_group_reachable == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "This gateway cannot reach group {{ $labels.group }}" }
      - alert: SodalisGroupMissing
        expr: >
          sodalis_gateway_problem{kind="group_missing"} == 1
          unless on (job, instance) sodalis_gateway_group_reachable == 0
          or sodalis_group_is_silent == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A group takes no part in the epochs; results need three groups" }
      - alert: SodalisEvaluationFailed
        expr: increase(sodalis_evaluation_failures_total[15m]) > 0
        labels: { severity: warning }
        annotations: { summary: "An evaluation by the groups {{ $labels.triple }} failed; one of them may be faulty" }
      - alert: SodalisMaintenanceLong
        expr: sodalis_group_is_in_maintenance == 1
        for: 12h
        labels: { severity: warning }
        annotations: { summary: "This group is still in maintenance; run sodalis group maintenance end" }
      - alert: SodalisRetentionShortened
        expr: sodalis_ledger_effective_retention_seconds < sodalis_ledger_configured_retention_seconds
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "max_result_bytes holds only {{ $value | humanizeDuration }} of results" }
      - alert: SodalisReceiptContradicted
        expr: >
          sodalis_gateway_alarms > 0
          or ignoring (kind) sodalis_gateway_problem{kind="ledger_contradicted"} == 1
        labels: { severity: critical }
        annotations: { summary: "A result contradicts this member's signed receipts or ledger" }
      - alert: SodalisOwnPrefixListed
        expr: sodalis_gateway_own_sources > 0
        labels: { severity: warning }
        annotations: { summary: "Other members report {{ $value }} of this member's addresses; run sodalis own-sources" }
      - alert: SodalisSketchLate
        expr: increase(sodalis_gateway_late_sketches_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A sketch missed its upload slot; the gateway needs more CPU time" }
      - alert: SodalisDiskFailing
        expr: >
          sodalis_gateway_problem{kind="disk_failing"} == 1
          or ignoring (kind) increase(sodalis_history_errors_total[2m]) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The gateway cannot write to its data directory" }
      - alert: SodalisStoreDamaged
        expr: sodalis_gateway_problem{kind="store_damaged"} == 1
        labels: { severity: warning }
        annotations: { summary: "The gateway's store was corrupt, and may lack events, history and trends" }
      - alert: SodalisBlocklistUpdateFailing
        expr: increase(sodalis_blocklist_failed_updates_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A blocklist output could not be updated; see the dashboard" }
      - alert: SodalisBlocklistFull
        expr: sodalis_blocklist_omitted_entries > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} sources do not fit in blocklist.max_entries" }
      - alert: SodalisWebhookFailing
        expr: sodalis_webhook_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Webhook {{ $labels.webhook }} gets no events" }
      - alert: SodalisCollectorDown
        expr: sodalis_intake_collector_up == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Collector {{ $labels.collector }} is down, so this member's submissions are partial" }
      - alert: SodalisNoFlows
        expr: sodalis_gateway_problem{kind="no_flows"} == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No flow record has arrived since the gateway started" }
      - alert: SodalisExporterSilent
        expr: increase(sodalis_collector_records_total[5m]) == 0
        labels: { severity: warning }
        annotations: { summary: "Exporter {{ $labels.exporter }} has sent no flow record for 5 minutes" }
      - alert: SodalisDatagramsDropped
        expr: increase(sodalis_collector_kernel_drops_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "The socket {{ $labels.listener }} drops datagrams" }
      - alert: SodalisSamplingIntervalUnknown
        expr: increase(sodalis_collector_records_without_interval_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Exporter {{ $labels.exporter }} states no sampling interval, so floods may be missed" }
      - alert: SodalisClockSkew
        expr: abs(sodalis_gateway_clock_skew_seconds) > 0.5 or abs(sodalis_clock_skew_seconds) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "This host's clock is {{ $value }} s from the consortium's" }
      - alert: SodalisCertificateExpiring
        expr: sodalis_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate expires within 30 days" }
      - alert: SodalisOperatorUnapproved
        expr: sodalis_gateway_problem{kind="operator_unapproved"} == 1
        labels: { severity: warning }
        annotations: { summary: "A group has a new operator, which this member has not approved" }
      - alert: SodalisMostNodesDown
        expr: >
          2 * sodalis_group_live_nodes <= sodalis_group_nodes
          unless sodalis_group_is_in_maintenance == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Half or more of this group's nodes are down" }
      - alert: SodalisNodeDown
        expr: sodalis_group_live_nodes < sodalis_group_nodes
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A node of this group is down; run sodalis group list" }
      - alert: SodalisNodeSlow
        expr: sodalis_node_is_slow == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "This node has lost its shards because of its {{ $labels.resource }}" }
