//! Keeps the blocklist current as results arrive, time passes and the allowlist changes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use jiff::Timestamp;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_blocklist::{
    Action, AllowlistEntry, AllowlistRequest, Blocklist, BlocklistSettings, FormatContext,
    Listings, MAX_ALLOWLIST_LENGTH, PrefixSet, Protection, canonicalize_prefix, list_protections,
    read_allowlist, write_allowlist,
};
use sodalis_collector::intake::Intake;
use sodalis_detect::MemberSettings;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, watch};
use tokio::time::Instant;

use super::OutputHealth;
use super::impact::ImpactMeter;
use super::resumption::Resumption;
use super::versions::{BlocklistVersion, BlocklistVersions, Readiness};
use crate::clock::convert_to_timestamp;
use crate::metrics::add_metric;
use crate::{Gateway, GatewayConfig};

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
    root_zone: Vec<IpNet>,
    expiry_checked: Notify,
    state: Arc<Mutex<State>>,
    /// `None` until the results in the ledger have been read.
    current: watch::Sender<Option<BlocklistVersion>>,
    /// From then on, every entry that an earlier process wrote to an output has expired.
    load_deadline: Instant,
    pub(super) output_health: parking_lot::Mutex<Vec<OutputHealth>>,
    pub(super) failed_update_count: Counter,
    /// By an output's position in the configuration.
    pub(super) failing_output_gauges: Family<[(&'static str, usize); 1], Gauge>,
    pub(super) impact: ImpactMeter,
    entry_gauge: Gauge,
    action_gauges: Family<[(&'static str, &'static str); 1], Gauge>,
    omitted_gauge: Gauge,
    stale_gauge: Gauge,
}

#[derive(Default)]
struct State {
    listings: Listings,
    allowlist: Vec<AllowlistEntry>,
    newest_epoch: Option<Epoch>,
    newest_published_epoch: Option<Epoch>,
    /// The newest epoch whose result was no longer available.
    missing_epoch: Option<Epoch>,
    readiness: Readiness,
    /// Whether the operator has changed the allowlist since the start.
    has_new_allowlist: bool,
    resumption: Resumption,
    /// The newest configuration version whose protections the list has.
    configuration_version: u32,
    /// The times between which the passing of time leaves the current blocklist unchanged.
    valid_millis: std::ops::Range<u64>,
}

impl BlocklistService {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        config: &GatewayConfig,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let (member, settings) = (config.get_member_settings(), config.blocklist.clone());
        if let Some(warning) = settings
            .check_member_bands_at(&gateway.get_consortium(), gateway.get_current_epoch())?
        {
            tracing::error!("{warning}");
        }
        let disk = gateway.host.get_disk();
        let allowlist = gateway.host.run_blocking(move || read_allowlist(&*disk)).await?;
        let registry = registry.sub_registry_with_prefix("blocklist");
        let service = Self {
            output_health: parking_lot::Mutex::new(
                settings.outputs.iter().map(Into::into).collect(),
            ),
            state: Arc::new(Mutex::new(State { allowlist, ..State::default() })),
            current: watch::Sender::new(None),
            load_deadline: Instant::now() + Duration::from_secs(settings.expiry_seconds),
            failed_update_count: add_metric(registry, "failed_updates", "Failed output updates"),
            failing_output_gauges: add_metric(
                registry,
                "output_failing",
                "Whether an output's last update failed",
            ),
            root_zone: settings.read_root_zone()?,
            expiry_checked: Notify::new(),
            action_gauges: add_metric(registry, "entries_by_action", "Entries by action"),
            omitted_gauge: add_metric(registry, "omitted_entries", "Entries over max_entries"),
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
        Some(self.current.borrow().as_ref()?.blocklist.clone())
    }

    pub fn is_confirmed(&self) -> bool {
        self.current.borrow().as_ref().is_some_and(|list| list.readiness == Readiness::Confirmed)
    }

    pub fn follow_versions(&self) -> BlocklistVersions {
        let mut receiver = self.current.subscribe();
        receiver.mark_changed();
        BlocklistVersions(receiver)
    }

    pub async fn wait_for_blocklist(&self) -> Arc<Blocklist> {
        self.follow_versions().wait_for_next().await
    }

    pub fn get_format_context(&self) -> FormatContext<'_> {
        FormatContext {
            member: &self.gateway.member,
            settings: &self.settings,
            now: self.gateway.get_time(),
        }
    }

    pub fn list_output_health(&self) -> Vec<OutputHealth> {
        self.output_health.lock().clone()
    }

    /// Returns the number of epochs, the newest included, whose results can have listings.
    pub fn get_window_epoch_count(&self) -> u64 {
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        self.settings.expiry_seconds.div_ceil(epoch_seconds)
    }

    /// Returns the first of those epochs if `newest_epoch` is the last.
    pub fn get_window_start(&self, newest_epoch: Epoch) -> Epoch {
        Epoch((newest_epoch + 1).0.saturating_sub(self.get_window_epoch_count()))
    }

    /// Adds the next result. It takes effect at the next [`Self::publish_results`].
    pub async fn add_result(&self, result: Arc<EpochResult>) {
        let mut state = self.lock_state().await;
        let (settings, window_start) = (self.settings.clone(), self.get_window_start(result.epoch));
        let add_sources = move || {
            state.newest_epoch = Some(result.epoch);
            if result.status == Status::Published {
                state.newest_published_epoch = Some(result.epoch);
                state.listings.add_sources(result.epoch, &result.sources, window_start, &settings);
            }
        };
        self.gateway.host.run_blocking(add_sources).await;
    }

    /// Makes the list stale for as long as the sources of `epoch` would have been listed.
    pub async fn skip_epoch(&self, epoch: Epoch) {
        let mut state = self.lock_state().await;
        (state.newest_epoch, state.missing_epoch) = (Some(epoch), Some(epoch));
    }

    /// Takes the `first_epoch` of the entries before the start.
    pub async fn restore_first_epochs(&self, first_epochs: BTreeMap<IpNet, Epoch>) {
        let listings = &mut self.lock_state().await.listings;
        listings.restore_first_epochs(|prefix| first_epochs.get(&prefix).copied());
    }

    /// Called when every result in the ledger has been added, so that no partial list is served.
    pub async fn publish_results(&self, readiness: Readiness) {
        let mut state = self.lock_state().await;
        state.readiness = state.readiness.max(readiness);
        state.valid_millis = 0..0;
        self.publish_if_outdated(state).await;
    }

    /// Returns the list that `result` alone would give under the current policy.
    pub async fn derive_from_result(&self, result: Arc<EpochResult>) -> Blocklist {
        let protected = self.compute_protected_set(&self.list_allowlist().await);
        let (consortium, settings) = (self.gateway.get_consortium(), self.settings.clone());
        let build = move || {
            let (mut listings, epoch) = (Listings::default(), result.epoch);
            listings.add_sources(epoch, &result.sources, epoch, &settings);
            let listings = listings.list_unexpired(epoch, settings.min_members);
            Blocklist::from_listings(listings, &protected, &settings, |epoch| {
                convert_to_timestamp(consortium.get_close_millis(epoch))
            })
        };
        self.gateway.host.run_blocking(build).await
    }

    pub async fn apply_expiries(&self) -> Infallible {
        loop {
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
            self.publish_if_outdated(self.lock_state().await).await;
            self.expiry_checked.notify_waiters();
        }
    }

    /// Returns after the next check for expiries, which a stuck update or thread prevents.
    pub async fn wait_for_update(&self) {
        self.expiry_checked.notified().await;
    }

    pub async fn list_allowlist(&self) -> Vec<AllowlistEntry> {
        self.list_active_entries(&*self.state.lock().await)
    }

    /// Adds an entry for each request, or replaces the one for the same prefix.
    pub async fn add_to_allowlist(
        &self,
        requests: Vec<AllowlistRequest>,
    ) -> Result<Vec<AllowlistEntry>, AllowlistError> {
        let now = self.gateway.get_time();
        let additions =
            requests.into_iter().map(|request| AllowlistEntry::from_request(request, now));
        let additions: Vec<_> =
            additions.collect::<Result<_, _>>().map_err(AllowlistError::Invalid)?;
        let state = self.lock_state().await;
        let entries = self.list_retained_entries(&state).into_iter().chain(additions.clone());
        let entries = BTreeMap::from_iter(entries.map(|entry| (entry.prefix, entry)));
        if entries.len() > MAX_ALLOWLIST_LENGTH {
            let error =
                anyhow::anyhow!("the allowlist would exceed its limit of {MAX_ALLOWLIST_LENGTH}");
            return Err(AllowlistError::Invalid(error));
        }
        self.replace_allowlist(state, entries.into_values().collect()).await?;
        for entry in &additions {
            tracing::info!(prefix = %entry.prefix, reason = entry.reason, "added to the allowlist");
        }
        Ok(additions)
    }

    pub async fn remove_from_allowlist(
        &self,
        prefix: IpNet,
    ) -> Result<AllowlistEntry, AllowlistError> {
        let state = self.lock_state().await;
        let mut entries = self.list_retained_entries(&state);
        let index = entries.iter().position(|entry| entry.prefix == prefix);
        let entry = entries.remove(index.ok_or(AllowlistError::NotFound(prefix))?);
        self.replace_allowlist(state, entries).await?;
        tracing::info!(%prefix, "removed from the allowlist");
        Ok(entry)
    }

    pub fn list_protections(&self, allowlist: &[AllowlistEntry]) -> Vec<Protection> {
        // The ledger's head bounds the effect of a wall clock that is ahead.
        let epoch = self.gateway.get_current_epoch().min(self.gateway.ledger.get_head().next_epoch);
        list_protections(
            &self.member,
            &self.gateway.get_consortium(),
            epoch,
            allowlist,
            &self.root_zone,
        )
    }

    fn compute_protected_set(&self, allowlist: &[AllowlistEntry]) -> PrefixSet {
        PrefixSet::new(self.list_protections(allowlist).iter().map(|protection| protection.prefix))
    }

    async fn lock_state(&self) -> OwnedMutexGuard<State> {
        self.state.clone().lock_owned().await
    }

    fn list_active_entries(&self, state: &State) -> Vec<AllowlistEntry> {
        let now = self.gateway.get_time();
        state.allowlist.iter().filter(|entry| entry.is_active(now)).cloned().collect()
    }

    /// Returns the entries that the file must keep. An unconfirmed wall clock deletes none.
    fn list_retained_entries(&self, state: &State) -> Vec<AllowlistEntry> {
        match self.gateway.clock.is_synchronized() {
            true => self.list_active_entries(state),
            false => state.allowlist.clone(),
        }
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
            state.has_new_allowlist = true;
            std::io::Result::Ok(state)
        });
        self.publish_changes(store.await?).await;
        Ok(())
    }

    async fn publish_if_outdated(&self, mut state: OwnedMutexGuard<State>) {
        let (consortium, now_millis) =
            (self.gateway.get_consortium(), self.gateway.clock.get_unix_millis());
        let is_behind =
            state.newest_epoch.is_some_and(|epoch| epoch + 2 < consortium.get_epoch_at(now_millis));
        let is_delayed =
            state.resumption.observe_time(now_millis, is_behind) && self.is_confirmed();
        let is_outdated = !state.valid_millis.contains(&now_millis)
            || state.configuration_version != consortium.get_latest().version
            || (self.current.borrow().is_none() && Instant::now() >= self.load_deadline);
        if is_outdated && !is_delayed {
            self.publish_changes(state).await;
        }
    }

    /// Applies the allowlist to the member's reports and to the blocklist.
    async fn publish_changes(&self, mut state: OwnedMutexGuard<State>) {
        let allowlist = self.list_active_entries(&state);
        let mut policy = self.member.detection.clone();
        policy.allowlist.extend(allowlist.iter().map(|entry| entry.prefix));
        policy.allowlist.iter_mut().for_each(|prefix| *prefix = canonicalize_prefix(*prefix));
        if let Err(error) = self.intake.update_policy(policy) {
            tracing::error!(%error, "cannot apply the allowlist to this member's reports");
        }
        state.configuration_version = self.gateway.get_consortium().get_latest().version;
        let protected = self.compute_protected_set(&allowlist);
        let (consortium, now) = (self.gateway.get_consortium(), self.gateway.get_time());
        let settings = self.settings.clone();
        let build = move || {
            let get_time_after = |epoch, millis: u64| {
                convert_to_timestamp(consortium.get_close_millis(epoch).saturating_add(millis))
            };
            let (now_millis, expiry_millis) =
                (now.as_millisecond() as u64, settings.expiry_seconds * 1000);
            let first_unexpired_epoch =
                consortium.get_epoch_at(now_millis.saturating_sub(expiry_millis));
            let listings =
                state.listings.list_unexpired(first_unexpired_epoch, settings.min_members);
            let mut blocklist =
                Blocklist::from_listings(listings, &protected, &settings, |epoch| {
                    get_time_after(epoch, 0)
                });
            let epoch = state.newest_published_epoch;
            let overdue_time =
                epoch.map(|epoch| get_time_after(epoch + 1, MAX_RESULT_DELAY_MILLIS));
            let overdue_time = overdue_time.filter(|&time| now < time);
            blocklist.summary.epoch = epoch;
            blocklist.summary.stale = epoch != state.newest_epoch
                || overdue_time.is_none()
                || state.readiness != Readiness::Confirmed
                || state.missing_epoch >= Some(first_unexpired_epoch);
            let expiring_epoch = state.listings.find_next_expiring_epoch(first_unexpired_epoch);
            let next_change = (allowlist.iter().filter_map(|entry| entry.expires))
                .chain(expiring_epoch.map(|epoch| get_time_after(epoch, expiry_millis)))
                .chain(overdue_time)
                .min();
            let end_epoch = state.newest_epoch.map_or(Epoch(0), |epoch| epoch + 1);
            state.valid_millis =
                now_millis..next_change.unwrap_or(Timestamp::MAX).as_millisecond() as u64;
            (state, blocklist, first_unexpired_epoch.min(end_epoch)..end_epoch)
        };
        let (state, blocklist, epochs) = self.gateway.host.run_blocking(build).await;
        // An unknown list empties the outputs. So it is not the first one, unless the groups confirm
        // it, the entries in the outputs have expired, or one of them may have to be removed.
        let is_servable = match state.readiness {
            Readiness::Loading => false,
            Readiness::Local => {
                !blocklist.is_unknown()
                    || state.has_new_allowlist
                    || self.current.borrow().is_some()
            }
            Readiness::Confirmed => true,
        };
        if is_servable || Instant::now() >= self.load_deadline {
            for action in Action::ALL {
                let count = blocklist.entries.iter().filter(|entry| entry.action == action).count();
                self.action_gauges
                    .get_or_create(&[("action", action.get_name())])
                    .set(count as i64);
            }
            self.entry_gauge.set(blocklist.entries.len() as i64);
            self.omitted_gauge.set(blocklist.summary.omitted_count as i64);
            self.stale_gauge.set(blocklist.summary.stale.into());
            let (blocklist, readiness) = (Arc::new(blocklist), state.readiness);
            self.current.send_replace(Some(BlocklistVersion { blocklist, readiness, epochs }));
        }
    }
}
