//! The numbers of the newest results, for the dashboard and the metrics.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_sketch::{Activity, Flag, FlagSet, Kind, Service, Vector};

use crate::metrics::add_metric;
use crate::{EpochSummary, Gateway};

const MAX_TIMELINE_LENGTH: usize = 90;

/// How many sources have each flag, without the zeros.
type FlagCounts = BTreeMap<&'static str, usize>;
type FlagGauges = Family<[(&'static str, &'static str); 1], Gauge>;

pub struct Timeline {
    epochs: Mutex<VecDeque<EpochStatistics>>,
    members: Gauge,
    contributors: Gauge,
    partial_contributors: Gauge,
    sources: Gauge,
    hosts: Gauge,
    truncated: Gauge,
    sources_by_kind: FlagGauges,
    sources_by_service: FlagGauges,
    sources_by_vector: FlagGauges,
    flood_rates: FlagGauges,
    spoofed_floods: FlagGauges,
}

#[derive(Clone, Serialize)]
pub struct EpochStatistics {
    #[serde(flatten)]
    summary: EpochSummary,
    source_count: usize,
    host_count: usize,
    truncated: bool,
    kinds: FlagCounts,
    services: FlagCounts,
    vectors: FlagCounts,
    #[serde(skip)]
    pub activity: Activity,
}

impl Timeline {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("result");
        Self {
            epochs: Mutex::default(),
            members: add_metric(registry, "members", "Members in the newest epoch's configuration"),
            contributors: add_metric(registry, "contributors", "Contributors to the newest epoch"),
            partial_contributors: add_metric(
                registry,
                "partial_contributors",
                "Those that lacked records",
            ),
            sources: add_metric(registry, "sources", "Sources in the newest published result"),
            hosts: add_metric(registry, "hosts", "Hosts in the newest published result"),
            truncated: add_metric(registry, "truncated", "Whether that result lacks detail"),
            sources_by_kind: add_metric(registry, "sources_by_kind", "Its sources by kind"),
            sources_by_service: add_metric(
                registry,
                "sources_by_service",
                "Its scanners by service",
            ),
            sources_by_vector: add_metric(registry, "sources_by_vector", "Its flood sources"),
            flood_rates: add_metric(
                registry,
                "flood_packets_per_second",
                "The flood rate that several members reached, or 0",
            ),
            spoofed_floods: add_metric(registry, "spoofed_flood", "Whether a flood is spoofed"),
        }
    }

    /// Returns the newest epochs, in order.
    pub fn list_epochs(&self) -> Vec<EpochStatistics> {
        self.epochs.lock().iter().cloned().collect()
    }

    pub fn add_result(&self, summary: EpochSummary, result: &EpochResult, gateway: &Gateway) {
        let sources = &result.sources;
        let statistics = EpochStatistics {
            summary,
            source_count: sources.len(),
            host_count: sources.iter().map(|source| source.hosts.len()).sum(),
            truncated: result.truncated,
            kinds: count_flags(sources.iter().map(|source| source.kinds)),
            services: count_flags(sources.iter().map(|source| source.services)),
            vectors: count_flags(sources.iter().map(|source| source.vectors)),
            activity: result.activity.clone(),
        };
        self.members
            .set(gateway.get_consortium().get_configuration(result.epoch).members.len() as i64);
        if result.status != Status::Failed {
            self.contributors.set(result.contributors.len() as i64);
            self.partial_contributors.set(result.partial_contributors.len() as i64);
        }
        if result.status == Status::Published {
            self.export_findings(&statistics);
        }
        let mut epochs = self.epochs.lock();
        // Only the newest epoch's activity is served, and it can list thousands of ports.
        if let Some(previous) = epochs.back_mut() {
            previous.activity = Activity::default();
        }
        epochs.push_back(statistics);
        if epochs.len() > MAX_TIMELINE_LENGTH {
            epochs.pop_front();
        }
    }

    fn export_findings(&self, statistics: &EpochStatistics) {
        fn get_count(counts: &FlagCounts, flag: impl Flag) -> u64 {
            counts.get(flag.get_name()).map_or(0, |&count| count as u64)
        }
        let EpochStatistics { kinds, services, vectors, activity, .. } = statistics;
        self.sources.set(statistics.source_count as i64);
        self.hosts.set(statistics.host_count as i64);
        self.truncated.set(statistics.truncated.into());
        set_gauges(&self.sources_by_kind, "kind", |kind: Kind| get_count(kinds, kind));
        set_gauges(&self.sources_by_service, "service", |flag: Service| get_count(services, flag));
        set_gauges(&self.sources_by_vector, "vector", |flag: Vector| get_count(vectors, flag));
        set_gauges(&self.spoofed_floods, "vector", |vector| {
            activity.spoofed_floods.contains_flag(vector).into()
        });
        set_gauges(&self.flood_rates, "vector", |vector: Vector| {
            let flood = activity.floods.iter().find(|flood| flood.vector == vector);
            flood.map_or(0, |flood| flood.min_packets_per_second)
        });
    }
}

/// Sets the gauge of every flag, so that a series falls to 0 and never disappears.
fn set_gauges<F: Flag>(gauges: &FlagGauges, label: &'static str, get_value: impl Fn(F) -> u64) {
    for &flag in F::ALL {
        gauges.get_or_create(&[(label, flag.get_name())]).set(get_value(flag) as i64);
    }
}

fn count_flags<F: Flag>(sets: impl Iterator<Item = FlagSet<F>>) -> FlagCounts {
    let mut counts = vec![0; F::ALL.len()];
    for flag in sets.filter(|set| !set.is_empty()).flat_map(FlagSet::iter_flags) {
        counts[flag.get_index()] += 1;
    }
    let named_counts = F::ALL.iter().map(|flag| flag.get_name()).zip(counts);
    named_counts.filter(|&(_, count)| count > 0).collect()
}
