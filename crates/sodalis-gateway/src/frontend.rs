//! What the gateway derives from results for the member's operators: the blocklist, trends, and
//! the alert about the member's own prefixes.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_blocklist::PrefixSet;
use sodalis_collector::intake::Intake;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{Entry, EpochResult, Status};
use sodalis_sketch::{Activity, Flag, FlagSet, Source};

use super::blocklist::BlocklistService;
use super::metrics::add_metric;
use super::results::EntryCursor;
use super::{EpochSummary, Gateway, GatewayConfig};

const MAX_TIMELINE_LENGTH: usize = 90;
const MAX_OWN_SOURCE_COUNT: usize = 100;

/// The state behind the HTTP API.
pub struct Frontend {
    pub(super) gateway: Arc<Gateway>,
    pub(super) intake: Intake,
    pub(super) blocklist: BlocklistService,
    /// The newest epochs, in order.
    pub(super) timeline: Mutex<VecDeque<EpochStatistics>>,
    /// The sources in the member's address space that a recent result released.
    pub(super) own_sources: Mutex<BTreeMap<IpNet, OwnSource>>,
    own_space: Arc<PrefixSet>,
    own_source_gauge: Gauge,
}

/// The numbers of an epoch's sources.
#[derive(Clone, Serialize)]
pub(super) struct EpochStatistics {
    #[serde(flatten)]
    summary: EpochSummary,
    source_count: usize,
    host_count: usize,
    truncated: bool,
    services: BTreeMap<&'static str, usize>,
    vectors: BTreeMap<&'static str, usize>,
    #[serde(skip)]
    pub activity: Activity,
}

#[derive(Clone, Serialize)]
pub(super) struct OwnSource {
    epoch: Epoch,
    #[serde(flatten)]
    source: Source,
}

impl Frontend {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        config: &GatewayConfig,
        registry: &mut Registry,
    ) -> anyhow::Result<Arc<Self>> {
        let (member, settings) = (config.get_member_settings(), config.blocklist.clone());
        let blocklist = BlocklistService::open_for_gateway(
            gateway.clone(),
            intake.clone(),
            member,
            settings,
            registry,
        );
        Ok(Arc::new(Self {
            blocklist: blocklist.await?,
            gateway,
            intake,
            timeline: Mutex::default(),
            own_sources: Mutex::default(),
            own_space: Arc::new(PrefixSet::new(config.address_space.iter().copied())),
            own_source_gauge: add_metric(
                registry,
                "gateway_own_sources",
                "Recently released sources in this member's address space",
            ),
        }))
    }

    /// Follows the ledger and updates the blocklist's outputs, until the future is dropped.
    pub async fn run_tasks(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.follow_results() => never,
            never = self.blocklist.apply_expiries() => never,
            never = self.blocklist.measure_impact() => never,
            never = self.blocklist.update_outputs() => never,
        }
    }

    async fn follow_results(&self) -> Infallible {
        let ledger = self.gateway.get_ledger();
        let window_count = self.blocklist.get_window_epoch_count();
        let get_window_start =
            || Epoch(ledger.get_head().next_epoch.0.saturating_sub(window_count));
        let genesis_epoch = self.gateway.get_consortium().get_genesis().next_epoch;
        let mut cursor = EntryCursor::new(ledger, genesis_epoch.max(get_window_start()));
        loop {
            if cursor.get_next_epoch() >= ledger.get_head().next_epoch {
                self.blocklist.publish_results().await;
            }
            let entry = cursor.wait_for_next().await;
            if entry.epoch >= get_window_start() {
                self.analyze_entry(&entry).await;
            }
        }
    }

    async fn analyze_entry(&self, entry: &Entry) {
        let result = match self.gateway.load_result(entry).await {
            Ok(result) => result,
            Err(error) => return tracing::warn!("the blocklist lacks an epoch: {error}"),
        };
        self.blocklist.add_result(result.clone()).await;
        let (summary, own_space) = (self.gateway.summarize_entry(entry), self.own_space.clone());
        let analyze = move || {
            let own_sources = result.sources.iter().filter(|s| own_space.overlaps_prefix(s.prefix));
            let own_sources: Vec<_> = own_sources.take(MAX_OWN_SOURCE_COUNT).cloned().collect();
            (EpochStatistics::compute_statistics(summary, &result), own_sources)
        };
        let (statistics, own_sources) = self.gateway.host.run_compute(analyze).await;
        if statistics.summary.status == Status::Published {
            self.record_own_sources(entry.epoch, own_sources);
        }
        let mut timeline = self.timeline.lock();
        timeline.push_back(statistics);
        if timeline.len() > MAX_TIMELINE_LENGTH {
            timeline.pop_front();
        }
    }

    fn record_own_sources(&self, epoch: Epoch, sources: Vec<Source>) {
        let window_count = self.blocklist.get_window_epoch_count();
        let mut own_sources = self.own_sources.lock();
        own_sources.retain(|_, own| own.epoch + window_count > epoch);
        for source in sources {
            let (prefix, kinds) = (source.prefix, source.kinds);
            let is_new = !own_sources.contains_key(&prefix);
            if is_new && own_sources.len() >= MAX_OWN_SOURCE_COUNT {
                continue;
            }
            if is_new {
                let hosts = &source.hosts;
                tracing::warn!(epoch = epoch.0, ?kinds, ?hosts, "own prefix {prefix} is released");
            }
            own_sources.insert(prefix, OwnSource { epoch, source });
        }
        self.own_source_gauge.set(own_sources.len() as i64);
    }
}

impl EpochStatistics {
    fn compute_statistics(summary: EpochSummary, result: &EpochResult) -> Self {
        let sources = &result.sources;
        Self {
            summary,
            source_count: sources.len(),
            host_count: sources.iter().map(|source| source.hosts.len()).sum(),
            truncated: result.truncated,
            services: count_flags(sources.iter().map(|source| source.services)),
            vectors: count_flags(sources.iter().map(|source| source.vectors)),
            activity: result.activity.clone(),
        }
    }
}

/// Returns how many of `sets` contain each flag, without the zeros.
fn count_flags<F: Flag>(sets: impl Iterator<Item = FlagSet<F>>) -> BTreeMap<&'static str, usize> {
    let mut counts = vec![0; F::ALL.len()];
    for flag in sets.filter(|set| !set.is_empty()).flat_map(FlagSet::iter_flags) {
        counts[flag.get_index()] += 1;
    }
    let named_counts = F::ALL.iter().map(|flag| flag.get_name()).zip(counts);
    named_counts.filter(|&(_, count)| count > 0).collect()
}
