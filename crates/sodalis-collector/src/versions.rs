//! Keeps a collector's configuration history current, because it lists the trusted authorities.
//!
//! A version comes from the gateway or from the installed file, with the ledger entry that records it.
//! The stored copy keeps a restart from undoing it.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use sodalis_host::{Host, ignore_not_found, parse_file, write_durably};
use sodalis_protocol::Consortium;
use sodalis_protocol::config::SignedConfiguration;
use tokio::sync::watch;

const STORED_PATH: &str = "consortium.toml";
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct VersionFollower {
    host: Arc<dyn Host>,
    installed_path: PathBuf,
    consortium: watch::Sender<Arc<Consortium>>,
}

impl VersionFollower {
    /// Reads the stored history, and adds the recorded versions of the installed one.
    pub fn open_on_host(host: Arc<dyn Host>, installed_path: PathBuf) -> anyhow::Result<Self> {
        let installed: Consortium = parse_file(&installed_path, str::parse)?;
        let restore = || match ignore_not_found(host.get_disk().read_file(STORED_PATH))? {
            Some(bytes) => {
                Ok(String::from_utf8(bytes)?.parse::<Consortium>()?.merge_file(&installed)?)
            }
            None => anyhow::Ok(installed.clone()),
        };
        let history = restore()
            .inspect_err(|error| tracing::warn!("ignoring the stored configuration: {error:#}"));
        let consortium = watch::Sender::new(Arc::new(history.unwrap_or(installed)));
        Ok(Self { host, installed_path, consortium })
    }

    pub fn watch_consortium(&self) -> watch::Receiver<Arc<Consortium>> {
        self.consortium.subscribe()
    }

    pub(crate) fn get_version(&self) -> u32 {
        self.consortium.borrow().get_latest().version
    }

    /// Appends those of `versions` that are new.
    pub(crate) fn append_versions(&self, versions: &[SignedConfiguration]) -> anyhow::Result<()> {
        let known_version = self.get_version();
        let extended = self.consortium.borrow().create_extension(versions)?;
        if extended.get_latest().version > known_version {
            tracing::info!("accepted configuration version {}", extended.get_latest().version);
            self.consortium.send_replace(Arc::new(extended));
        }
        Ok(())
    }

    fn adopt_history(&self, history: &Consortium) -> anyhow::Result<()> {
        let merged = self.consortium.borrow().merge_file(history)?;
        self.append_versions(merged.get_versions())
    }

    /// Takes the new versions of the installed file, and stores every new version.
    pub async fn follow_files(&self) -> Infallible {
        let (mut loaded_time, mut stored_version, mut last_error) = (None, 0, String::new());
        loop {
            let loaded = self.reload_installed_file(&mut loaded_time).await;
            let stored = self.store_history(&mut stored_version).await;
            let error =
                loaded.and(stored).err().map_or(String::new(), |error| format!("{error:#}"));
            if error != last_error && !error.is_empty() {
                tracing::warn!("cannot update the configuration: {error}");
            }
            last_error = error;
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    async fn reload_installed_file(
        &self,
        loaded_time: &mut Option<SystemTime>,
    ) -> anyhow::Result<()> {
        let (path, known_time) = (self.installed_path.clone(), *loaded_time);
        let read = move || {
            let time = path.metadata().and_then(|metadata| metadata.modified()).ok();
            (time != known_time).then(|| (time, parse_file(&path, str::parse::<Consortium>)))
        };
        if let Some((time, installed)) = self.host.run_blocking(read).await {
            self.adopt_history(&installed?)?;
            *loaded_time = time;
        }
        Ok(())
    }

    async fn store_history(&self, stored_version: &mut u32) -> anyhow::Result<()> {
        let (disk, history) = (self.host.get_disk(), self.consortium.borrow().clone());
        let version = history.get_latest().version;
        if version > *stored_version {
            let write =
                move || write_durably(&*disk, STORED_PATH, &[history.encode_file().as_bytes()]);
            self.host.run_blocking(write).await?;
            *stored_version = version;
        }
        Ok(())
    }
}
