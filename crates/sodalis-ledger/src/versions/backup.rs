//! Keeps the history of a backup level with that of its process, which may withdraw versions.

use sodalis_protocol::ledger::Entry;
use sodalis_protocol::{Consortium, Party};

use super::{Source, VersionStore};
use crate::{Ledger, LedgerError};

impl VersionStore {
    /// Takes the versions that a process of this party has accepted, as far as the entries of
    /// `ledger` allow. That process may be stopped, and have one that was refused since.
    pub async fn take_accepted_versions(
        &self,
        accepted: &Consortium,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let _guard = self.append_lock.lock().await;
        let source = match self.party {
            Party::Group(_) => Source::TrustedPeers,
            Party::Member(_) => Source::InstalledFile,
        };
        let mut known_version = self.consortium.borrow().get_latest().version;
        while let [.., last] = accepted.get_next_versions(known_version) {
            known_version = last.configuration.version;
            let versions = &accepted.get_versions()[..known_version as usize];
            match self.append_versions(versions, source, ledger).await {
                Err(error) if error.is::<LedgerError>() => return Err(error),
                Err(error) => tracing::warn!("not saving version {known_version}: {error:#}"),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Withdraws the versions that `entry` contradicts, if it is valid without them.
    pub async fn withdraw_contradicted_versions(
        &self,
        entry: &Entry,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        self.withdraw_versions(entry, None, ledger).await
    }
}
