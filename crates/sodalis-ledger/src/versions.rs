//! Learns, checks and stores new versions of the consortium's configuration.
//!
//! A version reaches a process from the file that its administrator installs, or from the
//! aggregator nodes. The stored copy pins the history: nothing that contradicts it is accepted.

#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::select_all;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use sodalis_host::{Host, write_durably};
use sodalis_net::{Client, Peer, Router};
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Digest, GroupId, Party, PerGroup};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::{Ledger, LedgerError};

/// The accepted history, in the data directory.
pub const STORED_CONSORTIUM_FILE: &str = "consortium.toml";
const POLL_DURATION: Duration = Duration::from_secs(20);
const POLL_TIMEOUT: Duration = POLL_DURATION.saturating_add(Duration::from_secs(3));
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a configuration version, after waiting up to 20 s for it.
#[derive(Serialize, Deserialize)]
struct GetConfiguration {
    version: u32,
}

impl Rpc for GetConfiguration {
    const METHOD: &'static str = "consortium.get_configuration.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    type Response = Option<SignedConfiguration>;
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    InstalledFile,
    Peer,
}

/// The configuration history that one process has accepted.
pub struct VersionStore {
    host: Arc<dyn Host>,
    party: Party,
    consortium: watch::Sender<Arc<Consortium>>,
    append_lock: tokio::sync::Mutex<()>,
    /// The hash of the version that each group served last.
    served_hashes: Mutex<PerGroup<Option<Digest>>>,
    last_refusal: Mutex<String>,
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
        let consortium = match stored {
            Some(stored) => {
                stored.check_consistency(&installed)?;
                stored
            }
            None => {
                // A node with a full disk must still start; the next start tries again.
                let text = installed.encode_file();
                if let Err(error) =
                    write_durably(&*disk, STORED_CONSORTIUM_FILE, &[text.as_bytes()])
                {
                    tracing::warn!("{error}");
                }
                installed
            }
        };
        let version = Gauge::default();
        version.set(consortium.get_latest().version.into());
        Ok(Self {
            host,
            party,
            consortium: watch::Sender::new(Arc::new(consortium)),
            append_lock: tokio::sync::Mutex::default(),
            served_hashes: Mutex::default(),
            last_refusal: Mutex::default(),
            version,
            refused_version: Gauge::default(),
        })
    }

    pub fn watch_consortium(&self) -> watch::Receiver<Arc<Consortium>> {
        self.consortium.subscribe()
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
        router.add_route(&self.watch_consortium(), async |mut consortium, _, request| {
            let GetConfiguration { version } = request;
            let known = consortium.wait_for(|known| known.get_latest().version >= version);
            let Ok(Ok(known)) = timeout(POLL_DURATION, known).await else {
                return Ok(None);
            };
            Ok(known.get_versions().get((version as usize).wrapping_sub(1)).cloned())
        });
    }

    /// Offers the versions of the installed file that the stored history lacks. Retries while the
    /// disk fails, because a gateway takes a version with new keys from nowhere else.
    pub async fn offer_installed(&self, installed: &Consortium, ledger: &Ledger) {
        let stored = self.consortium.borrow().clone();
        if let Err(error) = stored.check_consistency(installed) {
            return self.report_refusal(installed.get_latest().version, &error.into());
        }
        for version in installed.get_versions().iter().skip(stored.get_versions().len()) {
            while let Err(error) =
                self.offer_version(version.clone(), Source::InstalledFile, ledger).await
            {
                if !error.is::<io::Error>() && !error.is::<LedgerError>() {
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
    pub async fn follow_groups(&self, client: &Client, ledger: &Ledger) -> Infallible {
        let mut targets = Vec::from(GroupId::ALL.map(|group| (group, None)));
        if let Party::Group(group) = self.party {
            let endpoint_count =
                self.consortium.borrow().get_latest().groups[group].endpoints.len();
            targets.extend((0..endpoint_count).map(|index| (group, Some(index))));
        }
        let follow = |(group, index)| Box::pin(self.follow_group(group, index, client, ledger));
        select_all(targets.into_iter().map(follow)).await.0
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
        loop {
            let consortium = self.consortium.borrow().clone();
            let endpoints = &consortium.get_latest().groups[group].endpoints;
            let address =
                endpoints[fixed_index.unwrap_or(endpoint_index) % endpoints.len()].clone();
            let peer = Peer { party: Party::Group(group), address };
            let request = GetConfiguration { version: consortium.get_latest().version + 1 };
            let is_accepted = match client.call_rpc(&peer, &request, POLL_TIMEOUT).await {
                Ok(Some(version)) => {
                    self.record_served_version(group, &version)
                        && self.offer_version(version, Source::Peer, ledger).await.is_ok()
                }
                Ok(None) | Err(_) => {
                    endpoint_index = endpoint_index.wrapping_add(1);
                    false
                }
            };
            if !is_accepted {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns whether enough groups have served `signed`.
    ///
    /// A gateway needs two. The group that signs a version last could otherwise show it to chosen
    /// gateways only, whose submissions the other groups would then refuse.
    fn record_served_version(&self, group: GroupId, signed: &SignedConfiguration) -> bool {
        let hash = Some(signed.configuration.compute_hash());
        let mut served_hashes = self.served_hashes.lock();
        served_hashes[group] = hash;
        matches!(self.party, Party::Group(_))
            || group.get_others().iter().any(|&other| served_hashes[other] == hash)
    }

    /// Succeeds if the history now has the version.
    async fn offer_version(
        &self,
        signed: SignedConfiguration,
        source: Source,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let _guard = self.append_lock.lock().await;
        let version = signed.configuration.version;
        let known = self.consortium.borrow().clone();
        if known.get_versions().contains(&signed) {
            return Ok(());
        }
        let appended = self.append_version(&known, signed, source, ledger).await;
        appended.inspect_err(|error| self.report_refusal(version, error))
    }

    async fn append_version(
        &self,
        known: &Consortium,
        signed: SignedConfiguration,
        source: Source,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let mut extended = known.clone();
        extended.append_version(signed)?;
        let (version, first_epoch) =
            (extended.get_latest().version, extended.get_latest().first_epoch);
        match (&self.party, source) {
            (Party::Member(_), Source::Peer) => {
                for party in GroupId::ALL.map(Party::Group).iter().chain([&self.party]) {
                    ensure!(
                        !extended.get_latest().has_new_keys(party, known.get_latest()),
                        "it has new keys for {party}; approve it with `sodalis consortium install`"
                    );
                }
            }
            // All three groups must have a version before any of them uses it. If they did, a
            // node that missed it gets it from them.
            (Party::Group(_), Source::InstalledFile) => ensure!(
                known.get_epoch_at(self.host.get_unix_millis()) + 1 < first_epoch,
                "its first_epoch {first_epoch} is less than one epoch away; propose it again"
            ),
            _ => {}
        }
        for entry in ledger.read_entries(first_epoch, 256).await? {
            entry.verify_signatures(&extended).context("the ledger has continued without it")?;
        }
        let (disk, text) = (self.host.get_disk(), extended.encode_file());
        let write = move || write_durably(&*disk, STORED_CONSORTIUM_FILE, &[text.as_bytes()]);
        self.host.run_blocking(write).await?;
        self.consortium.send_replace(Arc::new(extended));
        self.version.set(version.into());
        self.refused_version.set(0);
        tracing::info!("configuration version {version} takes effect in epoch {first_epoch}");
        Ok(())
    }

    fn report_refusal(&self, version: u32, error: &anyhow::Error) {
        let message = format!("refusing configuration version {version}: {error:#}");
        self.refused_version.set(version.into());
        if std::mem::replace(&mut *self.last_refusal.lock(), message.clone()) != message {
            tracing::warn!("{}", message.escape_debug());
        }
    }
}
