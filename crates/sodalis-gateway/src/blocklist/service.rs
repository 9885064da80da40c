//! Keeps the blocklist current as results arrive, time passes and the allowlist changes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use jiff::Timestamp;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_blocklist::{
    AllowlistEntry, AllowlistRequest, Blocklist, BlocklistSettings, BlocklistSummary, Listings,
    MAX_ALLOWLIST_LENGTH, PrefixSet, Protection, list_protections, read_allowlist, write_allowlist,
};
use sodalis_collector::intake::Intake;
use sodalis_detect::MemberSettings;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};
use tokio::sync::{Mutex, OwnedMutexGuard, watch};

use super::OutputHealth;
use super::impact::ImpactMeter;
use crate::Gateway;
use crate::clock::convert_to_timestamp;
use crate::metrics::add_metric;

/// A result is promised within this time of its epoch's close.
const MAX_RESULT_DELAY_MILLIS: u64 = 30_000;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum AllowlistError {
    #[error("{0:#}")]
    Invalid(anyhow::Error),
    #[error("{0} is not in the allowlist")]
    NotFound(IpNet),
    #[error("cannot store the allowlist: {0}")]
    Storage(#[from] std::io::Error),
}

pub struct BlocklistService {
    pub(super) gateway: Arc<Gateway>,
    pub(super) intake: Intake,
    member: MemberSettings,
    pub settings: BlocklistSettings,
    state: Arc<Mutex<State>>,
    /// `None` until the results in the ledger have been read.
    pub(super) current: watch::Sender<Option<Arc<Blocklist>>>,
    pub(super) output_health: parking_lot::Mutex<Vec<OutputHealth>>,
    pub(super) failed_update_count: Counter,
    pub(super) impact: ImpactMeter,
    entry_gauge: Gauge,
    stale_gauge: Gauge,
}

#[derive(Default)]
struct State {
    listings: Listings,
    allowlist: Vec<AllowlistEntry>,
    /// What was protected when the blocklist last changed.
    protected: PrefixSet,
    newest_epoch: Option<Epoch>,
    newest_published_epoch: Option<Epoch>,
    is_loaded: bool,
    /// The times between which the passing of time leaves the current blocklist unchanged.
    valid_millis: std::ops::Range<u64>,
}

impl BlocklistService {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        member: MemberSettings,
        settings: BlocklistSettings,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let disk = gateway.host.get_disk();
        let allowlist = gateway.host.run_blocking(move || read_allowlist(&*disk)).await?;
        let registry = registry.sub_registry_with_prefix("blocklist");
        let service = Self {
            output_health: parking_lot::Mutex::new(
                settings.outputs.iter().map(Into::into).collect(),
            ),
            state: Arc::new(Mutex::new(State { allowlist, ..State::default() })),
            current: watch::Sender::new(None),
            failed_update_count: add_metric(registry, "failed_updates", "Failed output updates"),
            impact: ImpactMeter::register_metrics(registry),
            entry_gauge: add_metric(registry, "entries", "Entries in the blocklist"),
            stale_gauge: add_metric(registry, "stale", "Whether the newest epoch is unpublished"),
            gateway,
            intake,
            member,
            settings,
        };
        service.publish_changes(service.lock_state().await).await;
        Ok(service)
    }

    /// Returns `None` while the gateway is still reading its ledger.
    pub fn get_blocklist(&self) -> Option<Arc<Blocklist>> {
        self.current.borrow().clone()
    }

    pub fn list_output_health(&self) -> Vec<OutputHealth> {
        self.output_health.lock().clone()
    }

    /// Returns the number of epochs, the newest included, whose results can have listings.
    pub fn get_window_epoch_count(&self) -> u64 {
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        self.settings.expiry_seconds.div_ceil(epoch_seconds)
    }

    /// Adds the next result. It takes effect at the next [`Self::publish_results`].
    pub async fn add_result(&self, result: Arc<EpochResult>) {
        let mut state = self.lock_state().await;
        let (settings, window_count) = (self.settings.clone(), self.get_window_epoch_count());
        let add_sources = move || {
            let epoch = result.epoch;
            state.newest_epoch = Some(epoch);
            if result.status == Status::Published {
                state.newest_published_epoch = Some(epoch);
                state.listings.entries.retain(|listing| listing.last_epoch + window_count > epoch);
                state.listings.add_sources(epoch, &result.sources, &settings);
                let State { listings, protected, .. } = &mut *state;
                listings.enforce_limit(settings.max_entries, protected);
            }
        };
        self.gateway.host.run_compute(add_sources).await;
    }

    /// Called when every result in the ledger has been added, so that no partial list is served.
    pub async fn publish_results(&self) {
        let mut state = self.lock_state().await;
        state.is_loaded = true;
        self.publish_changes(state).await;
    }

    pub async fn apply_expiries(&self) -> Infallible {
        loop {
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
            let state = self.lock_state().await;
            if !state.valid_millis.contains(&self.gateway.clock.get_unix_millis()) {
                self.publish_changes(state).await;
            }
        }
    }

    /// Returns once no update of the blocklist is in progress. A stuck one stops all expiries.
    pub async fn wait_for_update(&self) {
        drop(self.lock_state().await);
    }

    pub async fn list_allowlist(&self) -> Vec<AllowlistEntry> {
        self.list_active_entries(&*self.state.lock().await)
    }

    /// Adds an entry, or replaces the one for the same prefix.
    pub async fn add_to_allowlist(
        &self,
        request: AllowlistRequest,
    ) -> Result<AllowlistEntry, AllowlistError> {
        let entry = AllowlistEntry::from_request(request, self.gateway.get_time());
        let entry = entry.map_err(AllowlistError::Invalid)?;
        let state = self.lock_state().await;
        let mut entries = self.list_active_entries(&state);
        entries.retain(|other| other.prefix != entry.prefix);
        if entries.len() >= MAX_ALLOWLIST_LENGTH {
            let error = anyhow::anyhow!("the allowlist is at its limit of {MAX_ALLOWLIST_LENGTH}");
            return Err(AllowlistError::Invalid(error));
        }
        entries.insert(entries.partition_point(|other| other.prefix < entry.prefix), entry.clone());
        self.replace_allowlist(state, entries).await?;
        tracing::info!(prefix = %entry.prefix, reason = entry.reason, "added to the allowlist");
        Ok(entry)
    }

    pub async fn remove_from_allowlist(
        &self,
        prefix: IpNet,
    ) -> Result<AllowlistEntry, AllowlistError> {
        let state = self.lock_state().await;
        let mut entries = self.list_active_entries(&state);
        let index = entries.iter().position(|entry| entry.prefix == prefix);
        let entry = entries.remove(index.ok_or(AllowlistError::NotFound(prefix))?);
        self.replace_allowlist(state, entries).await?;
        tracing::info!(%prefix, "removed from the allowlist");
        Ok(entry)
    }

    pub fn list_protections(&self, allowlist: &[AllowlistEntry]) -> Vec<Protection> {
        list_protections(&self.member, self.gateway.get_consortium().get_latest(), allowlist)
    }

    async fn lock_state(&self) -> OwnedMutexGuard<State> {
        self.state.clone().lock_owned().await
    }

    fn list_active_entries(&self, state: &State) -> Vec<AllowlistEntry> {
        let now = self.gateway.get_time();
        state.allowlist.iter().filter(|entry| entry.is_active(now)).cloned().collect()
    }

    async fn replace_allowlist(
        &self,
        mut state: OwnedMutexGuard<State>,
        entries: Vec<AllowlistEntry>,
    ) -> std::io::Result<()> {
        let disk = self.gateway.host.get_disk();
        let store = self.gateway.host.run_blocking(move || {
            write_allowlist(&*disk, &entries)?;
            // If the caller has been cancelled, `apply_expiries` publishes the change.
            (state.allowlist, state.valid_millis) = (entries, 0..0);
            std::io::Result::Ok(state)
        });
        self.publish_changes(store.await?).await;
        Ok(())
    }

    /// Applies the allowlist to the member's reports and to the blocklist.
    async fn publish_changes(&self, mut state: OwnedMutexGuard<State>) {
        let allowlist = self.list_active_entries(&state);
        let mut policy = self.member.detection.clone();
        policy.allowlist.extend(allowlist.iter().map(|entry| entry.prefix));
        if let Err(error) = self.intake.update_policy(policy) {
            tracing::error!(%error, "cannot apply the allowlist to this member's reports");
        }
        let protections = self.list_protections(&allowlist);
        let protected = PrefixSet::new(protections.iter().map(|protection| protection.prefix));
        let (consortium, now) = (self.gateway.get_consortium(), self.gateway.get_time());
        let (enforce, expiry_millis) = (self.settings.enforce, self.settings.expiry_seconds * 1000);
        let max_entries = self.settings.max_entries;
        let build = move || {
            state.listings.enforce_limit(max_entries, &protected);
            let get_time_after = |epoch, millis: u64| {
                convert_to_timestamp(consortium.get_close_millis(epoch).saturating_add(millis))
            };
            let get_expiry = |epoch| get_time_after(epoch, expiry_millis);
            let epoch = state.newest_published_epoch;
            let overdue_time =
                epoch.map(|epoch| get_time_after(epoch + 1, MAX_RESULT_DELAY_MILLIS));
            let is_current = epoch == state.newest_epoch && overdue_time.is_some_and(|t| now < t);
            let omitted_count = state.listings.omitted_count;
            let summary = BlocklistSummary {
                epoch,
                stale: !is_current,
                enforce,
                omitted_count,
                ..Default::default()
            };
            let listings = state.listings.entries.iter().map(|l| (l, get_expiry(l.last_epoch)));
            let listings = listings.filter(|&(_, expires)| now < expires);
            let blocklist = Blocklist::from_listings(summary, listings.clone(), &protected);
            let next_change = (listings.map(|(_, expires)| expires))
                .chain(allowlist.iter().filter_map(|entry| entry.expires))
                .chain(overdue_time.filter(|&time| now < time))
                .min();
            state.protected = protected;
            (state, blocklist, next_change.unwrap_or(Timestamp::MAX))
        };
        let (mut state, blocklist, next_change) = self.gateway.host.run_compute(build).await;
        state.valid_millis = now.as_millisecond() as u64..next_change.as_millisecond() as u64;
        if state.is_loaded {
            self.entry_gauge.set(blocklist.entries.len() as i64);
            self.stale_gauge.set(blocklist.summary.stale.into());
            self.current.send_replace(Some(Arc::new(blocklist)));
        }
    }
}
