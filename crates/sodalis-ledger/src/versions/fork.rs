//! Names two signed versions with one number, which `sign --abandon` of release 0.2.0 allowed.

use std::time::Duration;

use sodalis_protocol::config::SignedConfiguration;
use tokio::time::Instant;

use super::{STORED_CONSORTIUM_FILE, VersionStore};
use crate::Ledger;

/// A peer on the other side serves its version again after each `RETRY_INTERVAL`.
const FORK_REPORT_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ForkState {
    /// The description of the last fork, and when it was served.
    report: Option<(String, Instant)>,
    /// The newest version known to have an entry with three signatures. One group that keeps a
    /// second version with such a number cannot make the process unhealthy.
    confirmed_version: u32,
}

impl ForkState {
    pub fn get_message(&self) -> Option<String> {
        let (message, time) = self.report.as_ref()?;
        (time.elapsed() < FORK_REPORT_DURATION).then(|| message.clone())
    }
}

impl Ledger {
    /// Describes the fork of the configuration history that a peer is serving, unless the ledger
    /// follows this process's side.
    pub fn get_configuration_fork(&self) -> Option<String> {
        self.fork.lock().get_message()
    }
}

impl VersionStore {
    /// Fails if the operators have signed one of `versions` as well as the one known by its number.
    pub(super) async fn check_fork(
        &self,
        versions: &[SignedConfiguration],
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let known = self.consortium.borrow().clone();
        let fork = versions.iter().find_map(|signed| {
            let version = signed.configuration.version;
            let known_hash = known.find_hash(version)?;
            // Anybody can sign a version without a known base.
            known.find_base(&signed.configuration)?;
            let is_different = signed.configuration.compute_hash() != known_hash;
            let hash = is_different.then(|| known.verify_signatures(signed))?.ok()?;
            Some((version, hash, known_hash))
        });
        let Some((version, hash, known_hash)) = fork else { return Ok(()) };
        let message = format!(
            "the history has forked: the operators have signed both {hash} and {known_hash}, which \
             this process uses as version {version}; on the side that the ledger does not follow, \
             replace the installed and the stored {STORED_CONSORTIUM_FILE}, and restart"
        );
        let last_epoch = ledger.get_head().next_epoch.get_previous().unwrap_or_default();
        let last_entry = ledger.read_entry(last_epoch).await.ok().flatten();
        let mut state = ledger.fork.lock();
        if last_entry.is_some_and(|entry| entry.outcome.get_manifest().is_some()) {
            state.confirmed_version = known.get_configuration(last_epoch).version;
        }
        if version > state.confirmed_version {
            state.report = Some((message.clone(), Instant::now()));
        }
        Err(anyhow::Error::msg(message))
    }
}
