// The gateway's API, as far as the dashboard uses it. `openapi.yaml` describes all of it.

export interface Evidence {
  min_members: number;
  min_packets: number;
  kinds: string[];
  services: string[];
  vectors: string[];
}

export interface Origin {
  asn: number | null;
  as_name: string | null;
  country: string | null;
  tags: string[];
}

export interface Activity {
  probed_ports: string[];
  floods: { vector: string; min_packets_per_second: number }[];
  spoofed_floods: string[];
}

export interface Source extends Evidence {
  prefix: string;
  hosts: string[];
  min_destinations: number;
}

export interface EpochSummary {
  epoch: number;
  start: string;
  status: string;
  reason?: string;
  contributors: string[];
  partial_contributors: string[];
  window_gap_contributors: string[];
  latency_ms: number | null;
}

export interface Epoch extends EpochSummary {
  source_count: number;
  host_count: number;
  truncated: boolean;
  services: Record<string, number>;
  vectors: Record<string, number>;
}

export interface SourcePage extends EpochSummary {
  absent_members: string[];
  activity: Activity;
  match_count: number;
  sources: (Source & Origin)[];
}

export interface Entry extends Evidence, Origin {
  prefix: string;
  action: "block" | "rate_limit" | "monitor";
  since: string;
  expires: string;
  spoofable: boolean;
}

export interface EntryPage {
  match_count: number;
  entries: Entry[];
}

export interface BlocklistSummary {
  stale: boolean;
  enforce: boolean;
  entry_count: number;
  protected_count: number;
  omitted_count: number;
}

export interface Exemption {
  prefix: string;
  reason: string;
  added: string;
  expires: string | null;
}

export interface Releases {
  first_seen: string;
  last_seen: string;
  epoch_count: number;
  evidence: Evidence;
}

export interface OwnSourcePage {
  since: string | null;
  searched: { start: string; end: string } | null;
  missing: { start: string; end: string }[];
  match_count: number;
  sources: (Releases & { prefix: string })[];
}

export interface OwnFlood {
  destination: string;
  vector: string;
  first_seen: string;
  last_seen: string;
  packets_per_second: number;
  bits_per_second: number;
  spoofed: boolean;
  shared: boolean | null;
}

export interface ChangeGroup {
  time: string;
  type: string;
  flows_stopped: boolean;
  count: number;
  examples: { prefix: string | null; vector: string | null }[];
}

export interface Timeline {
  step_seconds: number;
  intervals: { start: string; listed_count: number; removed_count: number }[];
  floods: { is_own: boolean; vector: string; start: string; end: string | null; flows_stopped?: boolean }[];
  changes: ChangeGroup[];
  omitted_change_count: number;
}

export interface TrendTotals {
  epochs: number;
  releases: number;
}

export interface TrendSeries {
  dimension: string;
  key: string;
  name: string | null;
  step: "hour" | "day";
  since: string;
  points: (TrendTotals & { time: string; published_epochs: number })[];
}

export interface TrendRanking {
  dimension: string;
  published_epochs: number;
  previous_published_epochs: number;
  rows: (TrendTotals & { key: string; name: string | null; previous: TrendTotals })[];
}

export interface Explanation {
  host: string;
  policy: {
    blocklist: BlocklistSummary | null;
    entry: Entry | null;
    entry_count: number;
    protections: { prefix: string; reason: string }[];
    allowlist: Exemption[];
    min_members: number;
    expiry_seconds: number;
  };
  history: {
    searched: { start: string; end: string } | null;
    missing?: { start: string; end: string }[];
    total: Releases | null;
    days: (Releases & { date: string })[];
    host_count: number;
    neighbor_count: number;
    neighbors: (Releases & { prefix: string })[];
  };
}

export interface Exporter {
  address: string;
  counters: { records: number; sequence_gaps: number };
  last_arrival_unix_millis: number;
  millis_without_records: number;
  sampling_interval: number | null;
}

export interface Collector {
  name: string;
  silent_millis: number;
  warnings: string[];
  health: { listeners: { exporters: Exporter[] }[] };
}

export interface Submission {
  inclusion: string | null;
  receipts: Record<string, { statement: { verdict: string } }>;
  losses?: { cause: string; collector: string | null }[];
}

export interface Group {
  is_reachable: boolean;
  is_silent: boolean;
  is_spare: boolean;
  is_in_maintenance: boolean;
  has_leader: boolean;
  node_count: number;
  live_node_count: number;
  error: string | null;
}

export interface Status {
  member: string;
  time: string;
  epoch_seconds: number;
  members: string[];
  min_contributors: number;
  member_bands: number[];
  groups: Record<string, Group>;
  problems: { kind: string; message: string; is_critical: boolean }[];
  epochs: Epoch[];
  alarm_epochs: number[];
  activity: Activity;
  own_floods: { is_known: boolean; count: number; packets_per_second: number; bits_per_second: number; heaviest: OwnFlood[] };
  own_source_count: number;
  own_sources: Source[];
  last_event_id: number;
  has_databases: boolean;
  tags: string[];
  reload: { error: string | null; restart_keys: string[] } | null;
  blocklist: BlocklistSummary | null;
  blocklist_impact: { seconds: number; packets: number; bytes: number; blocked_packets: number; blocked_bytes: number };
  blocklist_outputs: { path: string; updated: string | null; blocklist: BlocklistSummary | null; error: string | null }[];
  blocklist_value: { entry_count: number; unreported_count: number; listed_first_count: number; median_lead_seconds: number | null };
  blocklist_warning: string | null;
  webhooks: { name: string; error: string | null }[];
  history_errors: string[];
  intake: {
    collectors: Collector[];
    epoch: number | null;
    evidence: {
      scan_sensitivity: {
        unused_ipv4_addresses: number;
        sampling_interval: number;
        packets_per_second: number;
        slow_packets_per_second: number | null;
      } | null;
    };
  };
  detection_warnings: string[];
}
