//! The alert about released sources in the member's own address space.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_blocklist::{Evidence, find_overlapping};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::EpochResult;
use sodalis_sketch::Source;

use crate::metrics::add_metric;

/// The limit for the status and the metric of each source. Events and the count have none.
const MAX_SOURCE_COUNT: usize = 100;

pub struct OwnSources {
    /// Aggregated, so that a source inside the space lies inside one prefix.
    space: Mutex<Arc<[IpNet]>>,
    /// By host, or by /24 or /48 if the result names no host.
    recent: Mutex<BTreeMap<IpNet, OwnSource>>,
    /// The last releasing epoch of every unexpired source, also beyond [`MAX_SOURCE_COUNT`].
    last_epochs: Mutex<BTreeMap<IpNet, Epoch>>,
    count_gauge: Gauge,
    prefix_gauges: Family<[(&'static str, String); 1], Gauge>,
}

#[derive(Clone, Serialize)]
pub struct OwnSource {
    epoch: Epoch,
    /// It has at most one host, and then only that host's kinds, vectors and services.
    #[serde(flatten)]
    source: Source,
}

impl OwnSources {
    pub fn new(address_space: &[IpNet], registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("gateway");
        let own_sources = Self {
            space: Mutex::default(),
            recent: Mutex::default(),
            last_epochs: Mutex::default(),
            count_gauge: add_metric(
                registry,
                "own_sources",
                "Released sources in this member's space",
            ),
            prefix_gauges: add_metric(registry, "own_source_listed", "1 for each of those sources"),
        };
        own_sources.set_address_space(address_space);
        own_sources
    }

    /// Applies to later results.
    pub fn set_address_space(&self, address_space: &[IpNet]) {
        *self.space.lock() = IpNet::aggregate(&address_space.to_vec()).into();
    }

    /// Returns the member's prefixes, sorted and disjoint.
    pub fn get_address_space(&self) -> Arc<[IpNet]> {
        self.space.lock().clone()
    }

    /// Returns the member's hosts in `result`, each with its evidence and its source. A source without
    /// hosts counts only if the member has all of it, because the sender may be in another part.
    pub fn list_released<'a>(
        &self,
        result: &'a EpochResult,
    ) -> impl Iterator<Item = (IpNet, Evidence, &'a Source)> {
        self.get_address_space().to_vec().into_iter().flat_map(|space| {
            let sources = find_overlapping(&result.sources, space, |source| source.prefix).iter();
            let released = sources.flat_map(|source| {
                let whole = source.hosts.is_empty().then(|| (source.prefix, source.into()));
                let released = whole.into_iter().chain(Evidence::list_hosts(source));
                released.map(move |(prefix, evidence)| (prefix, evidence, source))
            });
            released.filter(move |(prefix, ..)| space.contains(prefix))
        })
    }

    pub fn add_result(&self, result: &EpochResult, first_unexpired_epoch: Epoch) {
        let (mut recent, epoch) = (self.recent.lock(), result.epoch);
        for (prefix, _) in recent.extract_if(.., |_, own| own.epoch < first_unexpired_epoch) {
            self.prefix_gauges.remove(&[("prefix", prefix.to_string())]);
        }
        let mut last_epochs = self.last_epochs.lock();
        last_epochs.retain(|_, last_epoch| *last_epoch >= first_unexpired_epoch);
        for (prefix, evidence, source) in self.list_released(result) {
            let Evidence { kinds, vectors, services, .. } = evidence;
            last_epochs.insert(prefix, epoch);
            if !recent.contains_key(&prefix) {
                if recent.len() >= MAX_SOURCE_COUNT {
                    continue;
                }
                tracing::warn!(epoch = epoch.0, ?kinds, "own prefix {prefix} is released");
                self.prefix_gauges.get_or_create(&[("prefix", prefix.to_string())]).set(1);
            }
            let source =
                Source { kinds, vectors, services, ..source.select_hosts(|host| host == prefix) };
            recent.insert(prefix, OwnSource { epoch, source });
        }
        self.count_gauge.set(last_epochs.len() as i64);
    }

    pub fn count_recent(&self) -> usize {
        self.last_epochs.lock().len()
    }

    pub fn list_recent(&self) -> Vec<OwnSource> {
        self.recent.lock().values().cloned().collect()
    }
}
