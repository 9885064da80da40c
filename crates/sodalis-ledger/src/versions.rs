//! The configuration history of one process.
//!
//! The [`Ledger`](crate::Ledger) appends the version of each entry that records one. A recorded version
//! includes that entry, so a process can also take it from a peer or file, ahead of its ledger or
//! after every ledger has deleted the entry. The `lost` module has the exceptions after a checkpoint.

mod lost;
mod refused;
mod service;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_host::{Disk, Host, ignore_not_found, parse_file, watch_files, write_durably};
use sodalis_net::{Client, Router};
use sodalis_protocol::Consortium;
use sodalis_protocol::config::ConfigurationError;
use tokio::sync::watch;
use tokio::time::sleep;

use self::lost::{LedgerExtent, merge_with_stored_history};
pub use self::lost::{check_installed_history, check_last_stored_entry, check_newest_version};
pub use self::refused::replace_refused_history;
pub(crate) use self::service::fetch_reported_versions;
pub use self::service::{VersionReport, fetch_recorded_versions, poll_versions};
use crate::Ledger;

/// The history in a data directory.
pub const STORED_CONSORTIUM_FILE: &str = "consortium.toml";
/// Exists once the groups have contradicted the ledger, which may have recorded versions that they lack.
pub(crate) const CONTRADICTION_FILE: &str = "contradiction.txt";
const CONTRADICTED_CONSORTIUM_FILE: &str = "consortium.contradicted.toml";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The history that the parts of a process share. It changes only through [`extend_history`].
pub type SharedHistory = watch::Sender<Arc<Consortium>>;

/// Replaces `history` with the result of `extend`, if that has further versions.
pub fn extend_history(
    history: &SharedHistory,
    extend: impl FnOnce(&Consortium) -> Result<Consortium, ConfigurationError>,
) -> Result<(), ConfigurationError> {
    let known = history.borrow().clone();
    let extended = extend(&known)?;
    history.send_if_modified(|current| {
        let (version, epoch) = (extended.get_latest().version, extended.get_latest().first_epoch);
        let is_longer =
            version > current.get_latest().version && current.check_consistency(&extended).is_ok();
        if is_longer {
            tracing::info!("configuration version {version} takes effect in epoch {epoch}");
            *current = Arc::new(extended);
        }
        is_longer
    });
    Ok(())
}

/// Returns the history in `data_directory`, with the recorded versions of the one at `installed_path`.
pub fn read_history(installed_path: &Path, data_directory: &Path) -> anyhow::Result<Consortium> {
    let installed = parse_file(installed_path, str::parse)?;
    let stored_path = data_directory.join(STORED_CONSORTIUM_FILE);
    if !stored_path.exists() || is_history_discarded(|name| data_directory.join(name).exists()) {
        return Ok(installed);
    }
    let stored: Consortium = parse_file(&stored_path, str::parse)?;
    stored.merge_file(&installed).with_context(|| stored_path.display().to_string())
}

/// Keeps a [`SharedHistory`] level with the groups, and in [`STORED_CONSORTIUM_FILE`].
pub struct VersionStore {
    host: Arc<dyn Host>,
    history: SharedHistory,
    /// The newest version that the file had at the start, or 0.
    stored_version: u32,
    version: Gauge,
    ledger: Arc<OnceLock<Ledger>>,
}

impl VersionStore {
    /// Opens the stored history, and adds the recorded versions of `installed`. On the first start, the
    /// history is `installed`.
    pub fn open_on_host(host: Arc<dyn Host>, installed: Consortium) -> anyhow::Result<Self> {
        discard_contradicted_history(&*host.get_disk())?;
        let bytes = ignore_not_found(host.get_disk().read_file(STORED_CONSORTIUM_FILE))?;
        let stored = bytes.and_then(|bytes| {
            (String::from_utf8_lossy(&bytes).parse::<Consortium>())
                .inspect_err(|error| tracing::warn!("the stored configuration is corrupt: {error}"))
                .ok()
        });
        let (stored_version, history) = match stored {
            Some(stored) => (
                stored.get_latest().version,
                merge_with_stored_history(&*host.get_disk(), stored, &installed)?,
            ),
            None => (write_history(&*host, &installed).unwrap_or(0), installed),
        };
        let version = Gauge::default();
        version.set(history.get_latest().version.into());
        let history = SharedHistory::new(Arc::new(history));
        Ok(Self { host, history, stored_version, version, ledger: Arc::default() })
    }

    /// Makes this store neither take nor serve the versions of entries that a checkpoint has failed. It must
    /// precede [`Self::follow_groups`].
    pub fn attach_ledger(&self, ledger: &Ledger) {
        self.ledger.get_or_init(|| ledger.clone());
    }

    pub fn get_history(&self) -> SharedHistory {
        self.history.clone()
    }

    pub fn watch_consortium(&self) -> watch::Receiver<Arc<Consortium>> {
        self.history.subscribe()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "configuration_version",
            "The newest known version",
            self.version.clone(),
        );
    }

    pub fn add_routes(&self, router: &mut Router) {
        service::add_route(router, self.watch_consortium(), self.ledger.clone());
    }

    /// Adds the recorded versions of the `installed` file. A process that has missed the change of all
    /// groups' authorities or addresses has no other source.
    pub fn merge_installed_file(&self, installed: &Consortium) {
        let extent = LedgerExtent::from_ledger(self.ledger.get());
        let merge = |known: &Consortium| {
            let merged = known.merge_file(installed)?;
            if extent.allows_extension(known, &merged) {
                return Ok(merged);
            }
            tracing::warn!("ignoring the installed configuration, which contradicts the ledger");
            Ok(known.clone())
        };
        if let Err(error) = extend_history(&self.history, merge) {
            tracing::warn!("ignoring the installed configuration: {error}");
        }
    }

    /// Calls [`Self::merge_installed_file`] after each change of the file at `path`.
    pub async fn follow_installed_file(&self, path: &Path) -> Infallible {
        let reload = async || {
            let path = path.to_owned();
            let installed = self.host.run_blocking(move || parse_file(&path, str::parse)).await?;
            self.merge_installed_file(&installed);
            Ok(())
        };
        watch_files(&*self.host, &[path], reload).await
    }

    /// Takes new versions from the groups, and stores the history after each change.
    pub async fn follow_groups(&self, client: &Client) -> Infallible {
        tokio::select! {
            biased;
            never = poll_versions(client, &self.history, || self.host.get_unix_millis(), self.ledger.get()) => never,
            never = self.store_changes() => never,
        }
    }

    /// A process whose disk is full must still follow the consortium, so nothing waits for the write.
    pub async fn store_changes(&self) -> Infallible {
        let (mut changes, mut stored_version) = (self.watch_consortium(), self.stored_version);
        let mut has_failed = false;
        loop {
            // `self` has the sender, so the channel stays open.
            drop(changes.wait_for(|history| history.get_latest().version > stored_version).await);
            let (host, history) = (self.host.clone(), self.history.borrow().clone());
            self.version.set(history.get_latest().version.into());
            match self.host.run_blocking(move || write_history(&*host, &history)).await {
                Ok(version) => (stored_version, has_failed) = (version, false),
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!("the configuration is in memory only: {error}");
                    }
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

/// Returns whether a start discards the stored history. `has_file` tests for a name in the data directory.
fn is_history_discarded(has_file: impl Fn(&str) -> bool) -> bool {
    has_file(CONTRADICTION_FILE) && !has_file("ledger")
}

/// Sets the stored history aside if its contradicted ledger has been moved away. The process then takes
/// the versions from the groups, as with an empty data directory.
fn discard_contradicted_history(disk: &dyn Disk) -> std::io::Result<()> {
    let names = disk.list_directory("")?;
    if is_history_discarded(|name| names.iter().any(|other| other == name)) {
        tracing::warn!("moving {STORED_CONSORTIUM_FILE} to {CONTRADICTED_CONSORTIUM_FILE}");
        ignore_not_found(disk.rename_file(STORED_CONSORTIUM_FILE, CONTRADICTED_CONSORTIUM_FILE))?;
        disk.sync_path("")?;
        disk.remove_file(CONTRADICTION_FILE)?;
    }
    Ok(())
}

/// Returns the newest version of `history`.
fn write_history(host: &dyn Host, history: &Consortium) -> std::io::Result<u32> {
    write_durably(&*host.get_disk(), STORED_CONSORTIUM_FILE, &[history.encode_file().as_bytes()])?;
    Ok(history.get_latest().version)
}
