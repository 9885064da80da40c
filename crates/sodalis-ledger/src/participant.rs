//! The files and connections of a gateway or node process, kept current while it runs.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use prometheus_client::registry::Registry;
use sodalis_host::{Host, SystemHost, parse_file, watch_files};
use sodalis_net::tls::{Credentials, TlsTransport, TrustError, TrustStore};
use sodalis_net::{Client, Router};
use sodalis_protocol::release::UnsupportedVersion;
use sodalis_protocol::{Consortium, Keyring, Party};
use tokio::sync::watch;

use crate::directory_owner::{check_directory_owner, record_directory_owner};
use crate::releases::{self, check_release, wait_for_unsupported_version};
use crate::versions::VersionStore;
use crate::{Ledger, SharedHistory, follow_certificate, read_history, read_keyring};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long the other groups have to serve the version with a node's own authority.
const AUTHORITY_TIMEOUT: Duration = Duration::from_secs(30);

/// One process of a group or member, with its data directory, keys and configuration history.
pub struct Participant {
    pub host: Arc<dyn Host>,
    pub transport: Arc<TlsTransport>,
    keyring: watch::Sender<Keyring>,
    versions: VersionStore,
    consortium_path: PathBuf,
    key_directory: PathBuf,
    /// The databases have locks too, but release them after a write error.
    _directory_lock: std::fs::File,
}

impl Participant {
    /// Fails unless the certificate in `key_directory` belongs to `party`. A node may have an
    /// authority that it has yet to learn of; see [`Self::check_certificate`].
    pub fn open_for_party(
        party: &Party,
        consortium_path: &Path,
        key_directory: &Path,
        data_directory: &Path,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> anyhow::Result<Self> {
        let installed: Consortium = parse_file(consortium_path, str::parse)?;
        let keyring = watch::Sender::new(read_keyring(key_directory)?);
        let host = SystemHost::open_directory(data_directory)?;
        let _directory_lock = sodalis_host::lock_directory(data_directory)?;
        check_directory_owner(data_directory, party)?;
        let versions = VersionStore::open_on_host(host.clone(), installed).with_context(|| {
            format!("cannot use {} with {}", consortium_path.display(), data_directory.display())
        })?;
        let transport = TlsTransport::open_with_keys(
            key_directory,
            versions.watch_consortium(),
            pacing_mbit_per_second,
        );
        let transport = match transport {
            Err(error)
                if matches!(party, Party::Group(_))
                    && error.downcast_ref() == Some(&TrustError::UnknownAuthority) =>
            {
                tracing::warn!("{error:#}; asking the other groups for newer versions");
                let credentials = Credentials::load_directory(key_directory)?;
                let trust = TrustStore::follow_consortium(versions.watch_consortium());
                TlsTransport::with_assumed_party(&credentials, party.clone(), trust)?
            }
            opened => opened?,
        };
        transport.check_party(party)?;
        check_release(&versions.watch_consortium(), &transport)?;
        record_directory_owner(&*host.get_disk(), party);
        if let Party::Group(group) = *party {
            let (history, keyring) = (versions.watch_consortium(), keyring.subscribe());
            // The group's predecessor or successor must not act as one of this operator's nodes.
            transport.restrict_authorities(move |party, pem| {
                let history = history.borrow().clone();
                *party != Party::Group(group)
                    || history.is_own_authority(group, &keyring.borrow(), pem)
            });
        }
        let (consortium_path, key_directory) = (consortium_path.into(), key_directory.into());
        Ok(Self {
            host,
            transport,
            keyring,
            versions,
            consortium_path,
            key_directory,
            _directory_lock,
        })
    }

    /// Fails if a process of `party` could not start with these files. Changes none of them.
    pub fn check_files(
        party: &Party,
        consortium_path: &Path,
        key_directory: &Path,
        data_directory: &Path,
    ) -> anyhow::Result<()> {
        check_directory_owner(data_directory, party)?;
        let history = watch::channel(Arc::new(read_history(consortium_path, data_directory)?)).1;
        let transport = TlsTransport::open_with_keys(key_directory, history.clone(), None)?;
        transport.check_party(party)?;
        read_keyring(key_directory)?;
        Ok(check_release(&history, &transport)?)
    }

    /// Fails unless a version confirms the certificate within `AUTHORITY_TIMEOUT`. A node with an
    /// empty disk may have an installed file from before its authority.
    pub async fn check_certificate(&self) -> anyhow::Result<()> {
        let deadline = tokio::time::Instant::now() + AUTHORITY_TIMEOUT;
        while self.transport.identify_own_certificate().is_err()
            && tokio::time::Instant::now() < deadline
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let path = self.key_directory.join(Credentials::CERTIFICATE_FILE);
        let owner = self.transport.identify_own_certificate().with_context(|| {
            let history = self.consortium_path.display();
            format!("cannot use {}; is {history} the current history?", path.display())
        })?;
        let party = &self.transport.get_identity().party;
        ensure!(
            owner.party == *party,
            "{} belongs to {}, not {party}",
            path.display(),
            owner.party
        );
        Ok(())
    }

    /// Returns when a version starts that this release cannot follow.
    pub async fn wait_for_unsupported_version(&self) -> UnsupportedVersion {
        wait_for_unsupported_version(self.watch_consortium(), &self.transport).await
    }

    pub fn create_client(&self) -> Client {
        Client::new(self.transport.clone())
    }

    /// See [`VersionStore::attach_ledger`].
    pub fn attach_ledger(&self, ledger: &Ledger) {
        self.versions.attach_ledger(ledger);
    }

    pub fn get_history(&self) -> SharedHistory {
        self.versions.get_history()
    }

    pub fn watch_consortium(&self) -> watch::Receiver<Arc<Consortium>> {
        self.versions.watch_consortium()
    }

    pub fn watch_keyring(&self) -> watch::Receiver<Keyring> {
        self.keyring.subscribe()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.transport.register_metrics(registry);
        self.versions.register_metrics(registry);
    }

    /// Serves the configuration history and the known releases to other processes.
    pub fn add_routes(&self, router: &mut Router) {
        releases::add_routes(router);
        self.versions.add_routes(router);
    }

    /// Takes up new signing keys and certificates, and new configuration versions from the file and the groups.
    pub async fn follow_changes(&self) -> Infallible {
        let (client, host) = (self.create_client(), &*self.host);
        let key_paths = [&*self.key_directory];
        tokio::select! {
            never = self.versions.follow_groups(&client) => never,
            never = self.versions.follow_installed_file(&self.consortium_path) => never,
            never = watch_files(host, &key_paths, || self.reload_keyring()) => never,
            never = follow_certificate(host, &self.key_directory, &self.transport, self.watch_consortium()) => never,
        }
    }

    async fn reload_keyring(&self) -> anyhow::Result<()> {
        let key_directory = self.key_directory.clone();
        self.keyring
            .send_replace(self.host.run_blocking(move || read_keyring(&key_directory)).await?);
        Ok(())
    }
}
