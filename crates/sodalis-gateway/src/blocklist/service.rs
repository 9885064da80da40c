//! Keeps the blocklist current as results arrive, time passes and the allowlist changes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ipnet::IpNet;
use jiff::Timestamp;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_blocklist::{
    Action, AllowlistEntry, AllowlistRequest, Blocklist, FormatContext, Listings, OutputPolicy,
    PrefixSet, Protection, ProtectionReason, Selections, StoredEntry, canonicalize_prefix,
    find_unreachable_min_members, list_protections,
};
use sodalis_intake::Intake;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_sketch::Vector;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, watch};
use tokio::time::Instant;

use super::allowlist::{Allowlist, AllowlistError};
use super::impact::ImpactMeter;
use super::misp_feed::MispRecorder;
use super::outputs::OutputMonitor;
use super::resumption::Resumption;
use super::selection_file::read_selections;
use super::versions::{BlocklistVersion, BlocklistVersions, Readiness};
use super::{OutputHealth, Policy};
use crate::clock::convert_to_timestamp;
use crate::metrics::add_metric;
use crate::{Gateway, GatewayConfig};

/// A result is promised within this time of its epoch's close.
const MAX_RESULT_DELAY_MILLIS: u64 = 30_000;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct BlocklistService {
    pub(super) gateway: Arc<Gateway>,
    pub(super) intake: Intake,
    /// That of the last start or reload. The list follows it after a delay.
    pub(super) next_policy: watch::Sender<Arc<Policy>>,
    pub selections: Arc<Selections>,
    /// [`Selections::get_change_count`] at the last save. Its lock admits one write at a time.
    pub(super) saved_selection_change_count: Arc<Mutex<u64>>,
    pub misp_recorder: Arc<MispRecorder>,
    allowlist: Allowlist,
    expiry_checked: Notify,
    /// Whether the list was published without the entries before the start.
    is_restoration_delayed: AtomicBool,
    state: Arc<Mutex<State>>,
    /// `None` until the results in the ledger have been read.
    current: watch::Sender<Option<BlocklistVersion>>,
    /// From then on, every entry that an earlier process wrote to an output has expired.
    load_deadline: Instant,
    pub(super) outputs: OutputMonitor,
    pub(super) impact: ImpactMeter,
    entry_gauge: Gauge,
    action_gauges: Family<[(&'static str, &'static str); 1], Gauge>,
    omitted_gauge: Gauge,
    stale_gauge: Gauge,
}

/// The listings that take a reader's results.
#[derive(Clone, Copy, PartialEq)]
pub enum ListingTarget {
    Current,
    /// Those that a reload builds from all unexpired results.
    Successor,
}

#[derive(Default)]
struct State {
    listings: Listings,
    policy: Arc<Policy>,
    /// Whether `include_prefixes` has been set for every result in `listings`.
    has_prefixes: bool,
    /// After a reload that needs other listings, it takes the unexpired results, and then replaces
    /// this state. That may wait for the disk, so this one follows the policy and new results meanwhile.
    successor: Option<Box<State>>,
    /// The entries before the start, which win the ties of the next list.
    restored_prefixes: Option<Vec<IpNet>>,
    /// The last epoch that published each source port of a reflected flood.
    reflection_ports: BTreeMap<u16, Epoch>,
    /// The same for the member's own reports, which have the ports that too few members report.
    own_reflection_ports: BTreeMap<u16, Epoch>,
    /// The last epoch with each `max_probed_port` that released a source of `udp_reflection`.
    max_probed_ports: BTreeMap<u16, Epoch>,
    newest_epoch: Option<Epoch>,
    newest_published_epoch: Option<Epoch>,
    /// Of `newest_published_epoch`.
    contributor_count: usize,
    partial_count: usize,
    /// The last epoch with which sources of an unavailable result could expire.
    missing_epoch: Option<Epoch>,
    /// Whether a result was skipped that may still arrive.
    is_rebuild_requested: bool,
    readiness: Readiness,
    /// How many changes of the allowlist since the start the list has.
    allowlist_change_count: u64,
    resumption: Resumption,
    /// The newest configuration version whose protections the list has.
    configuration_version: u32,
    /// The times between which the passing of time leaves the current blocklist unchanged.
    valid_millis: std::ops::Range<u64>,
}

impl State {
    fn new(policy: Arc<Policy>) -> Self {
        Self { has_prefixes: policy.settings.include_prefixes, policy, ..Self::default() }
    }

    /// Returns the state of `target`, unless that has read `epoch` already.
    fn find_recipient(&mut self, target: ListingTarget, epoch: Epoch) -> Option<&mut Self> {
        let state = match target {
            ListingTarget::Current => self,
            ListingTarget::Successor => self.successor.as_mut()?,
        };
        (state.newest_epoch < Some(epoch)).then_some(state)
    }
}

impl BlocklistService {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        config: &GatewayConfig,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let (policy, settings) = (Arc::new(Policy::read_files(config)?), &config.blocklist);
        if let Some(warning) = settings
            .check_member_bands_at(&gateway.get_consortium(), gateway.get_current_epoch())?
        {
            tracing::error!("{warning}");
        }
        gateway.result_health.lock().root_zone_warning = settings.check_root_zone();
        let allowlist = Allowlist::read_file(gateway.clone()).await?;
        let registry = registry.sub_registry_with_prefix("blocklist");
        let service = Self {
            outputs: OutputMonitor::new(&settings.outputs, registry),
            allowlist,
            selections: Arc::new(read_selections(&gateway.host).await),
            saved_selection_change_count: Arc::default(),
            misp_recorder: Arc::new(MispRecorder::open_on_host(&gateway.host).await),
            state: Arc::new(State::new(policy.clone()).into()),
            current: watch::Sender::new(None),
            load_deadline: Instant::now() + Duration::from_secs(settings.expiry_seconds),
            next_policy: watch::Sender::new(policy),
            expiry_checked: Notify::new(),
            is_restoration_delayed: AtomicBool::new(false),
            action_gauges: add_metric(registry, "entries_by_action", "Entries by action"),
            omitted_gauge: add_metric(registry, "omitted_entries", "Entries over max_entries"),
            impact: ImpactMeter::register_metrics(registry),
            entry_gauge: add_metric(registry, "entries", "Entries in the blocklist"),
            stale_gauge: add_metric(registry, "stale", "Whether the newest epoch is unpublished"),
            gateway,
            intake,
        };
        service.publish_changes(service.lock_state().await).await;
        Ok(service)
    }

    /// Returns the policy of the current list, or the next one if there is no list yet.
    pub fn get_policy(&self) -> Arc<Policy> {
        let policy = self.current.borrow().as_ref().map(|version| version.policy.clone());
        policy.unwrap_or_else(|| self.get_next_policy())
    }

    pub fn get_next_policy(&self) -> Arc<Policy> {
        self.next_policy.borrow().clone()
    }

    pub fn replace_policy(&self, policy: Policy) {
        self.gateway.result_health.lock().root_zone_warning = policy.settings.check_root_zone();
        self.outputs.set_outputs(&policy.settings.outputs);
        self.next_policy.send_replace(Arc::new(policy));
    }

    /// Returns once the list follows from the last [`Self::replace_policy`], or if there is no list.
    pub async fn wait_for_next_policy(&self) {
        let mut versions = self.follow_versions();
        let is_outdated = |version: &BlocklistVersion| {
            version.is_rebuilding || !Arc::ptr_eq(&version.policy, &self.get_next_policy())
        };
        while self.current.borrow().as_ref().is_some_and(is_outdated) {
            versions.wait_for_next().await;
        }
    }

    /// Applies each new policy. Returns when one needs every unexpired result to be added again.
    pub async fn apply_policies_until_rebuild(&self) {
        let mut policies = self.next_policy.subscribe();
        loop {
            let mut state = self.lock_state().await;
            let policy = policies.borrow_and_update().clone();
            let needs_rebuild = std::mem::take(&mut state.is_rebuild_requested)
                || !state.policy.settings.has_same_listings(&policy.settings);
            match &mut state.successor {
                successor if needs_rebuild => *successor = Some(State::new(policy.clone()).into()),
                Some(successor) => successor.policy = policy.clone(),
                None => {}
            }
            state.has_prefixes &= policy.settings.include_prefixes;
            let previous = std::mem::replace(&mut state.policy, policy);
            if Arc::ptr_eq(&previous, &state.policy) {
                drop(state);
            } else {
                self.publish_changes(state).await;
            }
            drop(previous);
            if needs_rebuild {
                return;
            }
            // The sender lives as long as `self`.
            let _ = policies.changed().await;
        }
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

    /// Returns the part of `blocklist` that `policy` selects.
    pub fn select_entries(
        &self,
        policy: &OutputPolicy,
        blocklist: &Arc<Blocklist>,
    ) -> Arc<Blocklist> {
        self.selections.select_entries(policy, None, blocklist)
    }

    pub fn get_format_context(&self) -> FormatContext<'_> {
        FormatContext::new(
            &self.gateway.member,
            &self.get_policy().settings,
            self.gateway.get_time(),
        )
    }

    pub fn list_output_health(&self) -> Vec<OutputHealth> {
        self.outputs.list_health()
    }

    /// Returns the number of epochs, the newest included, whose results can have listings.
    pub fn get_window_epoch_count(&self) -> u64 {
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        self.get_next_policy().settings.expiry_seconds.div_ceil(epoch_seconds)
    }

    /// Returns the first of those epochs if `newest_epoch` is the last.
    pub fn get_window_start(&self, newest_epoch: Epoch) -> Epoch {
        Epoch((newest_epoch + 1).0.saturating_sub(self.get_window_epoch_count()))
    }

    /// Returns the epochs for which a slow scanner that `epoch` releases awaits its next turn.
    pub fn count_slow_scan_epochs(&self, epoch: Epoch) -> u32 {
        self.gateway.get_consortium().get_configuration(epoch).count_slow_scan_epochs()
    }

    /// Returns the first epoch whose slow scanners can be listed together with the sources of `window_start`.
    pub fn get_slow_window_start(&self, window_start: Epoch) -> Epoch {
        let consortium = self.gateway.get_consortium();
        let starts = consortium.get_versions().iter().filter_map(|version| {
            let epoch_count = version.configuration.count_slow_scan_epochs();
            let start = Epoch(window_start.0.saturating_sub(epoch_count.into()));
            (consortium.get_configuration(start).version <= version.configuration.version)
                .then_some(start)
        });
        starts.fold(window_start, Epoch::min).max(consortium.get_genesis().next_epoch)
    }

    /// Adds the next result. It takes effect at the next [`Self::publish_results`].
    pub async fn add_result(&self, target: ListingTarget, result: Arc<EpochResult>) {
        let mut state = self.lock_state().await;
        let window_start = self.get_window_start(result.epoch);
        let slow_epoch_count = self.count_slow_scan_epochs(result.epoch);
        let max_probed_port =
            self.gateway.get_consortium().get_configuration(result.epoch).layout.max_probed_port;
        let add_sources = move || {
            let Some(state) = state.find_recipient(target, result.epoch) else { return };
            state.newest_epoch = Some(result.epoch);
            if result.status == Status::Published {
                state.newest_published_epoch = Some(result.epoch);
                let ports = result.activity.reflection_ports.iter();
                state.reflection_ports.extend(ports.map(|&port| (port, result.epoch)));
                if result.sources.iter().any(|it| it.vectors.contains_flag(Vector::UdpReflection)) {
                    state.max_probed_ports.insert(max_probed_port, result.epoch);
                }
                state.contributor_count = result.contributors.len();
                state.partial_count = result.partial_contributors.len();
                state.listings.add_sources(
                    result.epoch,
                    &result.sources,
                    window_start,
                    slow_epoch_count,
                    &state.policy.settings,
                );
            }
        };
        self.gateway.host.run_blocking(add_sources).await;
    }

    /// Makes the list stale for as long as the sources of `epoch` would have been listed.
    pub async fn skip_epoch(&self, target: ListingTarget, epoch: Epoch) {
        if let Some(state) = self.lock_state().await.find_recipient(target, epoch) {
            let expiring_epoch = epoch + self.count_slow_scan_epochs(epoch).into();
            state.newest_epoch = Some(epoch);
            state.missing_epoch = state.missing_epoch.max(Some(expiring_epoch));
        }
    }

    /// Makes [`Self::apply_policies_until_rebuild`] return although the policy is unchanged.
    pub async fn request_rebuild(&self) {
        self.lock_state().await.is_rebuild_requested = true;
        self.next_policy.send_modify(|_| {});
    }

    /// Takes the entries before the start.
    pub async fn restore_first_epochs(&self, entries: &[StoredEntry]) {
        let mut state = self.lock_state().await;
        self.restore_into(&mut state.listings, entries);
        state.restored_prefixes = Some(entries.iter().map(|entry| entry.prefix).collect());
    }

    pub fn delay_restoration(&self) {
        self.is_restoration_delayed.store(true, Ordering::Relaxed);
    }

    pub fn is_restoration_delayed(&self) -> bool {
        self.is_restoration_delayed.load(Ordering::Relaxed)
    }

    /// Takes the entries before the start after [`Self::delay_restoration`], and publishes a new
    /// version. They win no ties, because the outputs have the current entries by now.
    pub async fn complete_restoration(&self, entries: &[StoredEntry]) {
        let mut state = self.lock_state().await;
        self.restore_into(&mut state.listings, entries);
        self.is_restoration_delayed.store(false, Ordering::Relaxed);
        self.publish_changes(state).await;
    }

    /// Gives `listings` the `first_epoch` of those earlier `entries` that they continue.
    pub fn restore_into(&self, listings: &mut Listings, entries: &[StoredEntry]) {
        let consortium = self.gateway.get_consortium();
        listings.restore_first_epochs(entries, |epoch| {
            convert_to_timestamp(consortium.get_close_millis(epoch))
        });
    }

    /// Replaces the listings by their successor, unless that lacks one of their epochs. Returns
    /// whether the rebuild has ended.
    pub async fn adopt_successor(&self) -> bool {
        let mut state = self.lock_state().await;
        let newest_epoch = state.newest_epoch;
        let Some(mut successor) = state.successor.take_if(|it| it.newest_epoch >= newest_epoch)
        else {
            return state.successor.is_none();
        };
        let previous = self.get_blocklist().unwrap_or_default();
        let entries = previous.entries.iter().map(|entry| StoredEntry {
            prefix: entry.prefix,
            first_epoch: entry.first_epoch,
            expiry_second: entry.expires.as_second(),
        });
        self.restore_into(&mut successor.listings, &Vec::from_iter(entries));
        let resumption = std::mem::take(&mut state.resumption);
        let own_reflection_ports = std::mem::take(&mut state.own_reflection_ports);
        *state =
            State { readiness: state.readiness, resumption, own_reflection_ports, ..*successor };
        self.publish_if_outdated(state).await;
        true
    }

    /// Called when every result in the ledger has been added, so that no partial list is served.
    pub async fn publish_results(&self, readiness: Readiness) {
        let mut state = self.lock_state().await;
        state.readiness = state.readiness.max(readiness);
        state.valid_millis = 0..0;
        self.publish_if_outdated(state).await;
    }

    /// Returns the list that `listings` give under the current policy, just after the result of
    /// `epoch`. It is for past epochs, and leaves the current list alone. `previous` has the
    /// prefixes of the list before it.
    pub async fn derive_past_list(
        &self,
        listings: Listings,
        epoch: Epoch,
        previous: Vec<IpNet>,
    ) -> (Listings, Blocklist) {
        let (consortium, policy) = (self.gateway.get_consortium(), self.get_policy());
        let protected = self.compute_protected_set(&policy, &self.list_allowlist());
        let window_start = self.get_window_start(epoch);
        let build = move || {
            let settings = &policy.settings;
            let unexpired = listings.list_unexpired(window_start, settings.min_members);
            let mut blocklist = Blocklist::from_listings(
                unexpired,
                previous.into_iter(),
                &protected,
                settings,
                |epoch| convert_to_timestamp(consortium.get_close_millis(epoch)),
            );
            blocklist.set_origins(&policy.enrichment, &[]);
            blocklist.summary.epoch = Some(epoch);
            (listings, blocklist)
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

    pub async fn store_allowlist_times(&self) -> Infallible {
        self.allowlist.store_corrected_times().await
    }

    pub async fn repair_allowlist(&self) -> Infallible {
        self.allowlist.repair_files().await
    }

    pub fn list_allowlist(&self) -> Vec<AllowlistEntry> {
        self.allowlist.list_active_entries()
    }

    /// If the caller is cancelled, [`Self::apply_expiries`] publishes the change.
    pub async fn add_to_allowlist(
        &self,
        requests: Vec<AllowlistRequest>,
    ) -> Result<Vec<AllowlistEntry>, AllowlistError> {
        let additions = self.allowlist.add_entries(requests).await?;
        self.publish_changes(self.lock_state().await).await;
        for entry in &additions {
            tracing::info!(prefix = %entry.prefix, reason = entry.reason, "added to the allowlist");
        }
        Ok(additions)
    }

    pub async fn remove_from_allowlist(
        &self,
        prefix: IpNet,
    ) -> Result<AllowlistEntry, AllowlistError> {
        let entry = self.allowlist.remove_entry(prefix).await?;
        self.publish_changes(self.lock_state().await).await;
        tracing::info!(%prefix, "removed from the allowlist");
        Ok(entry)
    }

    pub fn list_protections(
        &self,
        policy: &Policy,
        allowlist: &[AllowlistEntry],
    ) -> Vec<Protection> {
        // The ledger's head bounds the effect of a wall clock that is ahead.
        let epoch = self.gateway.get_current_epoch().min(self.gateway.ledger.get_head().next_epoch);
        let consortium = self.gateway.get_consortium();
        let mut protections =
            list_protections(&policy.member, &consortium, epoch, allowlist, &policy.root_zone);
        for tag in &policy.settings.exclude_tags {
            let (prefixes, reason) =
                (policy.enrichment.get_tagged_prefixes(tag), ProtectionReason::ExcludedTag);
            protections.extend(prefixes.iter().map(|&prefix| Protection { prefix, reason }));
        }
        protections
    }

    fn compute_protected_set(&self, policy: &Policy, allowlist: &[AllowlistEntry]) -> PrefixSet {
        PrefixSet::new(
            self.list_protections(policy, allowlist).iter().map(|protection| protection.prefix),
        )
    }

    async fn lock_state(&self) -> OwnedMutexGuard<State> {
        self.state.clone().lock_owned().await
    }

    async fn publish_if_outdated(&self, mut state: OwnedMutexGuard<State>) {
        // They take effect with the next list, so that the member's traffic causes no further work.
        if let Some((epoch, report)) = &*self.intake.watch_reports().borrow() {
            let ports = report.activity.reflection_ports.iter();
            state.own_reflection_ports.extend(ports.map(|&port| (port, *epoch)));
        }
        let (consortium, now_millis) =
            (self.gateway.get_consortium(), self.gateway.clock.get_unix_millis());
        let is_behind =
            state.newest_epoch.is_some_and(|epoch| epoch + 2 < consortium.get_epoch_at(now_millis));
        let is_delayed =
            state.resumption.observe_time(now_millis, is_behind) && self.is_confirmed();
        let is_outdated = !state.valid_millis.contains(&now_millis)
            || state.allowlist_change_count != self.allowlist.get_change_count()
            || state.configuration_version != consortium.get_latest().version
            || (self.current.borrow().is_none() && Instant::now() >= self.load_deadline);
        if is_outdated && !is_delayed {
            self.publish_changes(state).await;
        }
    }

    /// Applies the allowlist to the member's reports and to the blocklist.
    async fn publish_changes(&self, mut state: OwnedMutexGuard<State>) {
        state.allowlist_change_count = self.allowlist.get_change_count();
        let (allowlist, policy) = (self.list_allowlist(), state.policy.clone());
        let mut member = policy.member.clone();
        let detection = &mut member.detection;
        detection.allowlist.extend(allowlist.iter().map(|entry| entry.prefix));
        detection.allowlist.iter_mut().for_each(|prefix| *prefix = canonicalize_prefix(*prefix));
        if let Err(error) = self.intake.update_member(member) {
            tracing::error!(%error, "cannot apply the allowlist to this member's reports");
        }
        state.configuration_version = self.gateway.get_consortium().get_latest().version;
        let protected = self.compute_protected_set(&policy, &allowlist);
        let (consortium, now) = (self.gateway.get_consortium(), self.gateway.get_time());
        let previous = self.get_blocklist().unwrap_or_default();
        let has_same_origins = self.get_policy().enrichment == policy.enrichment;
        let build = move || {
            let settings = &policy.settings;
            let get_time_after = |epoch, millis: u64| {
                convert_to_timestamp(consortium.get_close_millis(epoch).saturating_add(millis))
            };
            let (now_millis, expiry_millis) =
                (now.as_millisecond() as u64, settings.expiry_seconds * 1000);
            let first_unexpired_epoch =
                consortium.get_epoch_at(now_millis.saturating_sub(expiry_millis));
            // The prefixes are read only if the list is full.
            let current: Box<dyn ExactSizeIterator<Item = IpNet>> =
                match state.restored_prefixes.take() {
                    Some(prefixes) => Box::new(prefixes.into_iter()),
                    None => Box::new(previous.list_prefixes()),
                };
            let listings =
                (state.listings.list_unexpired(first_unexpired_epoch, settings.min_members))
                    .filter(|listing| state.has_prefixes || listing.is_host());
            let mut blocklist =
                Blocklist::from_listings(listings, current, &protected, settings, |epoch| {
                    get_time_after(epoch, 0)
                });
            let ports =
                state.reflection_ports.iter().filter(|(_, epoch)| **epoch >= first_unexpired_epoch);
            blocklist.summary.reflection_ports = ports.map(|(&port, _)| port).collect();
            state.own_reflection_ports.retain(|_, epoch| *epoch >= first_unexpired_epoch);
            blocklist.summary.own_reflection_ports =
                state.own_reflection_ports.keys().copied().collect();
            let probed_ports = state.max_probed_ports.iter();
            blocklist.summary.first_unprobed_port = probed_ports
                .filter(|(_, epoch)| **epoch >= first_unexpired_epoch)
                .find_map(|(port, _)| port.checked_add(1));
            let known = if has_same_origins { &previous.entries[..] } else { &[] };
            blocklist.set_origins(&policy.enrichment, known);
            blocklist.date_modifications(&previous, now);
            let epoch = state.newest_published_epoch;
            let overdue_time =
                epoch.map(|epoch| get_time_after(epoch + 1, MAX_RESULT_DELAY_MILLIS));
            let overdue_time = overdue_time.filter(|&time| now < time);
            blocklist.summary.epoch = epoch;
            if let Some(epoch) = epoch {
                let configuration = consortium.get_configuration(epoch);
                let contributor_count = configuration
                    .count_band_contributors(state.contributor_count, state.partial_count);
                blocklist.summary.unreachable_min_members =
                    find_unreachable_min_members(configuration, contributor_count);
            }
            blocklist.summary.stale = blocklist.summary.is_stale_for(settings.min_members)
                || epoch != state.newest_epoch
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
            let mut action_counts = [0; Action::ALL.len()];
            blocklist.entries.iter().for_each(|entry| action_counts[entry.action as usize] += 1);
            (state, blocklist, action_counts, first_unexpired_epoch.min(end_epoch)..end_epoch)
        };
        let (state, blocklist, action_counts, epochs) = self.gateway.host.run_blocking(build).await;
        // An unknown list empties the outputs. So it is not the first one, unless the groups confirm
        // it, the entries in the outputs have expired, or one of them may have to be removed.
        let is_servable = match state.readiness {
            Readiness::Loading => false,
            Readiness::Local => {
                !blocklist.is_unknown()
                    || state.allowlist_change_count > 0
                    || self.current.borrow().is_some()
            }
            Readiness::Confirmed => true,
        };
        if is_servable || Instant::now() >= self.load_deadline {
            for (action, count) in Action::ALL.into_iter().zip(action_counts) {
                self.action_gauges.get_or_create(&[("action", action.get_name())]).set(count);
            }
            self.entry_gauge.set(blocklist.entries.len() as i64);
            self.omitted_gauge.set(blocklist.summary.omitted_count as i64);
            self.stale_gauge.set(blocklist.summary.stale.into());
            let (blocklist, readiness) = (Arc::new(blocklist), state.readiness);
            let policy = state.policy.clone();
            self.current.send_replace(Some(BlocklistVersion {
                blocklist,
                policy,
                readiness,
                is_rebuilding: state.successor.is_some(),
                epochs,
            }));
        }
    }
}
