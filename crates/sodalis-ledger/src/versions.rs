//! Learns, checks and stores new versions of the consortium's configuration.
//!
//! A version reaches a process from the file that its administrator installs, or from the
//! aggregator nodes. The stored copy pins the history: nothing that contradicts it is accepted.

mod admission;
mod backup;
mod fork;
#[cfg(test)]
mod fork_tests;
mod lost;
#[cfg(test)]
mod outage_tests;
mod proof;
mod service;
#[cfg(test)]
mod tests;
mod withdrawal;

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_host::{Disk, Host, write_durably};
use sodalis_net::{Client, Peer, Router};
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::{Entry, EntryError};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Party, PerGroup, TrustedHistories};
use tokio::sync::watch;
use tokio::time::sleep;

use self::admission::Source;
pub(crate) use self::fork::ForkState;
pub(crate) use self::lost::LostVersions;
use self::proof::ProofSlot;
use self::service::{GetNextVersions, POLL_DURATION};
pub use self::service::{GetVersionReport, VersionReport};
use self::withdrawal::is_contradicted;
use crate::{Ledger, LedgerError};

/// The accepted history, in the data directory.
pub const STORED_CONSORTIUM_FILE: &str = "consortium.toml";
const POLL_TIMEOUT: Duration = POLL_DURATION.saturating_add(Duration::from_secs(3));
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The configuration history that one process has accepted.
pub struct VersionStore {
    host: Arc<dyn Host>,
    party: Party,
    consortium: watch::Sender<Arc<Consortium>>,
    trusted: watch::Sender<Arc<TrustedHistories>>,
    append_lock: tokio::sync::Mutex<()>,
    /// Why the history is in memory only.
    write_error: watch::Sender<Option<String>>,
    /// The hash of the version that each group served last.
    served_hashes: Mutex<PerGroup<Option<Digest>>>,
    offered_proof: watch::Sender<ProofSlot>,
    /// The entry that caused the last withdrawal. The ledger cannot store it after a gap.
    withdrawal_entry: Mutex<Option<Entry>>,
    /// The argument of [`Self::follow_groups`].
    ledger: Arc<OnceLock<Ledger>>,
    report: Arc<Mutex<VersionReport>>,
    version: Gauge,
    refused_version: Gauge,
}

impl VersionStore {
    /// Opens the stored history. On the first start, that is `installed`.
    pub fn open_on_host(
        host: Arc<dyn Host>,
        party: Party,
        installed: Consortium,
    ) -> anyhow::Result<Self> {
        let disk = host.get_disk();
        let stored = match disk.read_file(STORED_CONSORTIUM_FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            read => {
                let parsed = String::from_utf8_lossy(&read?).parse::<Consortium>();
                parsed
                    .inspect_err(|error| {
                        tracing::warn!("the stored configuration is corrupt: {error}")
                    })
                    .ok()
            }
        };
        let write_error = watch::Sender::new(None);
        let installed = Arc::new(installed);
        let consortium = match stored {
            Some(stored) => {
                stored.check_consistency(&installed)?;
                Arc::new(stored)
            }
            None => {
                write_history(&*disk, &installed, &write_error);
                installed.clone()
            }
        };
        let version = Gauge::default();
        version.set(consortium.get_latest().version.into());
        Ok(Self {
            host,
            party,
            consortium: watch::Sender::new(consortium.clone()),
            trusted: watch::Sender::new(Arc::new(TrustedHistories {
                accepted: consortium,
                installed,
            })),
            append_lock: tokio::sync::Mutex::default(),
            write_error,
            served_hashes: Mutex::default(),
            offered_proof: watch::Sender::default(),
            withdrawal_entry: Mutex::default(),
            ledger: Arc::default(),
            report: Arc::default(),
            version,
            refused_version: Gauge::default(),
        })
    }

    pub fn watch_consortium(&self) -> watch::Receiver<Arc<Consortium>> {
        self.consortium.subscribe()
    }

    pub fn watch_trusted_histories(&self) -> watch::Receiver<Arc<TrustedHistories>> {
        self.trusted.subscribe()
    }

    /// Records the history that the administrator has approved, without accepting its versions.
    pub fn set_installed(&self, installed: Arc<Consortium>) {
        self.trusted.send_if_modified(|trusted| {
            let is_changed = trusted.installed != installed;
            Arc::make_mut(trusted).installed = installed;
            is_changed
        });
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "configuration_version",
            "The newest accepted version",
            self.version.clone(),
        );
        let help = "A version that was offered and not accepted, or 0";
        registry.register("refused_configuration_version", help, self.refused_version.clone());
    }

    pub fn add_routes(&self, router: &mut Router) {
        service::add_routes(router, self.watch_consortium(), self.report.clone());
        self.add_proof_route(router);
    }

    /// Offers the versions of the installed file that the stored history lacks. Retries while the
    /// ledger is unreadable, because a gateway takes a version with new keys from nowhere else.
    pub async fn offer_installed(&self, installed: &Consortium, ledger: &Ledger) {
        let stored = self.consortium.borrow().clone();
        if let Err(error) = stored.check_consistency(installed) {
            return self.report_refusal(installed.get_latest().version, &error.into());
        }
        self.set_installed(Arc::new(installed.clone()));
        self.offer_missing_versions(installed, Source::InstalledFile, ledger).await;
    }

    /// A version of the installed file may follow one that a node takes only from its peers.
    async fn offer_installed_after_changes(&self, ledger: &Ledger) -> Infallible {
        let mut changes = self.watch_consortium();
        loop {
            // `self` has the sender, so the channel stays open.
            let _ = changes.changed().await;
            let installed = self.trusted.borrow().find_extension().cloned();
            if let Some(installed) = installed {
                self.offer_missing_versions(&installed, Source::InstalledFile, ledger).await;
            }
        }
    }

    async fn offer_missing_versions(
        &self,
        installed: &Consortium,
        source: Source,
        ledger: &Ledger,
    ) {
        let mut known_version = self.consortium.borrow().get_latest().version;
        while let [.., last] = installed.get_next_versions(known_version) {
            known_version = last.configuration.version;
            // The file may have the signatures of a known version that was abandoned.
            let versions = &installed.get_versions()[..known_version as usize];
            while let Err(error) = self.offer_versions(versions, source, ledger).await {
                if !error.is::<LedgerError>() {
                    return;
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Waits for new versions at each group's endpoints, one endpoint at a time.
    ///
    /// A node also waits at every endpoint of its own group. A version that is installed on one
    /// endpoint thus reaches all of them at once, and so every other process's current poll.
    ///
    /// Also stores a history whose write has failed, withdraws refused versions, and proves lost ones.
    pub async fn follow_groups(&self, client: &Client, ledger: &Ledger) -> Infallible {
        ledger.histories.get_or_init(|| self.watch_trusted_histories());
        self.ledger.get_or_init(|| ledger.clone());
        let groups = self.consortium.borrow().get_groups();
        let mut targets = Vec::from_iter(groups.into_iter().map(|group| (group, None)));
        let mut tasks = vec![
            self.retry_failed_writes().boxed(),
            self.distrust_refused_file(ledger).boxed(),
            self.offer_proofs(client, ledger).boxed(),
            self.withdraw_refused_versions(client, ledger).boxed(),
        ];
        if let Party::Group(group) = self.party {
            tasks.push(self.accept_lost_versions(ledger).boxed());
            tasks.push(self.accept_proofs(ledger).boxed());
            tasks.push(self.offer_installed_after_changes(ledger).boxed());
            let endpoint_count = self.list_endpoints(group).len();
            targets.extend((0..endpoint_count).map(|index| (group, Some(index))));
        }
        let follow = |(group, index)| self.follow_group(group, index, client, ledger).boxed();
        select_all(targets.into_iter().map(follow).chain(tasks)).await.0
    }

    fn list_endpoints(&self, group: GroupId) -> Vec<String> {
        let trusted = self.trusted.borrow().clone();
        trusted.list_endpoints(group, trusted.accepted.get_epoch_at(self.host.get_unix_millis()))
    }

    async fn retry_failed_writes(&self) -> Infallible {
        loop {
            // `self` has the sender, so the channel stays open.
            let _ = self.write_error.subscribe().wait_for(Option::is_some).await;
            sleep(RETRY_INTERVAL).await;
            let _guard = self.append_lock.lock().await;
            let (disk, history, write_error) =
                (self.host.get_disk(), self.consortium.borrow().clone(), self.write_error.clone());
            self.host.run_blocking(move || write_history(&*disk, &history, &write_error)).await;
        }
    }

    /// Polls the endpoint at `fixed_index`, or else moves to the next one after each empty poll.
    async fn follow_group(
        &self,
        group: GroupId,
        fixed_index: Option<usize>,
        client: &Client,
        ledger: &Ledger,
    ) -> Infallible {
        let mut endpoint_index = self.host.generate_public_random() as usize;
        let mut changes = self.watch_trusted_histories();
        loop {
            let consortium = changes.borrow_and_update().accepted.clone();
            let endpoints = self.list_endpoints(group);
            let address =
                endpoints[fixed_index.unwrap_or(endpoint_index) % endpoints.len()].clone();
            let peer = Peer { party: Party::Group(group), address };
            let known_version = consortium.get_latest().version;
            let known_hash = consortium.find_hash(known_version);
            let request = GetNextVersions { known_version, known_hash };
            let response = tokio::select! {
                biased;
                // The next poll tells the group which version this process has.
                _ = changes.changed() => continue,
                response = client.call_rpc(&peer, &request, POLL_TIMEOUT) => response,
            };
            let is_accepted = match response.as_deref() {
                Ok(versions @ [.., last])
                    if let Err(error) = self.check_fork(versions, ledger).await =>
                {
                    self.report_refusal(last.configuration.version, &error);
                    false
                }
                Ok(versions @ [.., last]) => match self.record_served_version(group, last) {
                    Some(source) => {
                        self.offer_versions(versions, source, ledger).await.is_ok()
                            && last.configuration.version > request.known_version
                    }
                    None => false,
                },
                Ok([]) | Err(_) => {
                    endpoint_index = endpoint_index.wrapping_add(1);
                    false
                }
            };
            if !is_accepted {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns who vouches for `signed`, or `None` if too few groups have served it.
    ///
    /// A gateway needs two. The group that signs a version last could otherwise show it to chosen
    /// gateways only, whose submissions the other groups would then refuse.
    fn record_served_version(
        &self,
        group: GroupId,
        signed: &SignedConfiguration,
    ) -> Option<Source> {
        let hash = Some(signed.configuration.compute_hash());
        let mut served_hashes = self.served_hashes.lock();
        served_hashes[group] = hash;
        if self.party == Party::Group(group)
            || served_hashes
                .iter_by_group()
                .any(|(other, served)| other != group && *served == hash)
        {
            return Some(Source::TrustedPeers);
        }
        matches!(self.party, Party::Group(_)).then_some(Source::OtherGroup)
    }

    /// Succeeds if the history now has `versions`.
    async fn offer_versions(
        &self,
        versions: &[SignedConfiguration],
        source: Source,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let _guard = self.append_lock.lock().await;
        let version = versions.last().map_or(0, |last| last.configuration.version);
        let appended = self.append_versions(versions, source, ledger).await;
        appended.inspect_err(|error| self.report_refusal(version, error))
    }

    async fn append_versions(
        &self,
        versions: &[SignedConfiguration],
        source: Source,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let known = self.consortium.borrow().clone();
        let extended = known.create_extension(versions)?;
        let Some(changed_epoch) = extended.find_first_changed_epoch(known.get_latest().version)
        else {
            return Ok(());
        };
        let (version, first_epoch) =
            (extended.get_latest().version, extended.get_latest().first_epoch);
        let (wall_epoch, head) =
            (known.get_epoch_at(self.host.get_unix_millis()), ledger.get_head());
        // The ledger shows that an epoch has started, also if this process's clock is behind.
        let current_epoch =
            if head == known.get_genesis() { wall_epoch } else { wall_epoch.max(head.next_epoch) };
        let installed = self.trusted.borrow().installed.clone();
        // Installing a version is a member's approval of it, whoever then offers it.
        let is_installed = installed.find_hash(version) == extended.find_hash(version);
        let source = match self.party {
            Party::Member(_) if is_installed => Source::InstalledFile,
            _ => source,
        };
        let change = admission::Change {
            known: &known,
            extended: &extended,
            is_installed,
            changed_epoch,
            current_epoch,
            next_ledger_epoch: head.next_epoch,
            conflicting_epoch: (ledger.find_group_state())
                .and_then(|state| Some(state.list_conflicting_epochs(&extended).next()?.0)),
        };
        change.check_admission(&self.party, source)?;
        let remedy = change.describe_remedy();
        if let Some(entry) = &*self.withdrawal_entry.lock()
            && is_contradicted(&extended, entry)
        {
            bail!("the consortium has continued without it in epoch {}; {remedy}", entry.epoch);
        }

        self.replace_history(extended, changed_epoch, ledger)
            .await?
            .with_context(|| format!("the ledger has continued without it; {remedy}"))?;
        self.refused_version.set(0);
        self.report.lock().refusal = None;
        tracing::info!("configuration version {version} takes effect in epoch {first_epoch}");
        Ok(())
    }

    /// Uses `history` from now on, unless an entry from `changed_epoch` on is invalid under it.
    /// The caller holds `append_lock`.
    async fn replace_history(
        &self,
        history: Consortium,
        changed_epoch: Epoch,
        ledger: &Ledger,
    ) -> Result<Result<(), EntryError>, LedgerError> {
        let (disk, history) = (self.host.get_disk(), Arc::new(history));
        let (sender, write_error, version) =
            (self.consortium.clone(), self.write_error.clone(), self.version.clone());
        let trusted = self.trusted.clone();
        let adoption = ledger.run_job(move |storage| {
            storage.adopt_history(&history, changed_epoch, || {
                write_history(&*disk, &history, &write_error);
                version.set(history.get_latest().version.into());
                trusted.send_modify(|trusted| Arc::make_mut(trusted).accepted = history.clone());
                sender.send_replace(history.clone());
            })
        });
        adoption.await
    }

    fn report_refusal(&self, version: u32, error: &anyhow::Error) {
        let message = format!("refusing configuration version {version}: {error:#}");
        self.refused_version.set(version.into());
        if self.report.lock().refusal.replace(message.clone()).as_ref() != Some(&message) {
            tracing::warn!("{}", message.escape_debug());
        }
    }
}

/// A process whose disk is full must still follow the consortium, so an error is only recorded.
fn write_history(
    disk: &dyn Disk,
    history: &Consortium,
    write_error: &watch::Sender<Option<String>>,
) {
    let written = write_durably(disk, STORED_CONSORTIUM_FILE, &[history.encode_file().as_bytes()]);
    let error = written.err().map(|error| error.to_string());
    if write_error.send_replace(error.clone()) != error
        && let Some(error) = error
    {
        tracing::warn!("the configuration is in memory only: {error}");
    }
}
