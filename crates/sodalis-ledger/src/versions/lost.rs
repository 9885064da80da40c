//! Returns the started versions of its installed file to a restored node, if no entry proves them.
//!
//! The groups may have accepted them after the backup. If they had refused them instead, either an
//! entry contradicts the versions, or all entries are valid under both histories.

use std::convert::Infallible;

use sodalis_protocol::ledger::ChainHead;
use sodalis_protocol::{Consortium, Digest};
use tokio::sync::{Mutex, Notify};

use super::{Source, VersionStore};
use crate::Ledger;

#[derive(Default)]
pub(crate) struct LostVersions {
    /// The last result of [`Ledger::has_lost_version`], which may verify many entries.
    last_check: Mutex<Option<(CheckInput, bool)>>,
    request: Notify,
}

/// The end of the ledger, and the newest hashes of the accepted and the installed history.
type CheckInput = (ChainHead, [Option<Digest>; 2]);

impl Ledger {
    /// Returns whether the installed file has a further version that no entry contradicts.
    pub async fn has_lost_version(&self) -> bool {
        let Some(histories) = self.histories.get().map(|it| it.borrow().clone()) else {
            return false;
        };
        let Some(installed) = histories.find_extension().cloned() else { return false };
        let find_newest_hash =
            |history: &Consortium| history.find_hash(history.get_latest().version);
        let input = (self.get_head(), [&*histories.accepted, &*installed].map(find_newest_hash));
        let mut last_check = self.restore.lost_versions.last_check.lock().await;
        if let Some((_, is_lost)) = last_check.filter(|(checked, _)| *checked == input) {
            return is_lost;
        }
        let check = self.run_job(move |storage| {
            let known_version = histories.accepted.get_latest().version;
            let end_version =
                installed.get_next_versions(known_version).last()?.configuration.version;
            let versions = &installed.get_versions()[..end_version as usize];
            let extended = histories.accepted.create_extension(versions).ok()?;
            let changed_epoch = extended.find_first_changed_epoch(known_version)?;
            Some(storage.adopt_history(&extended, changed_epoch, || ()))
        });
        // An unreadable ledger contradicts nothing.
        let Ok(verification) = check.await.transpose() else { return true };
        last_check.insert((input, matches!(verification, Some(Ok(()))))).1
    }

    /// Makes a node accept the versions of its installed file that no entry contradicts, although they
    /// have started. The caller must know that this ledger has every final entry.
    pub fn request_lost_versions(&self) {
        self.restore.lost_versions.request.notify_one();
    }
}

impl VersionStore {
    pub(super) async fn accept_lost_versions(&self, ledger: &Ledger) -> Infallible {
        loop {
            ledger.restore.lost_versions.request.notified().await;
            let installed = self.trusted.borrow().find_extension().cloned();
            if let Some(installed) = installed {
                self.offer_missing_versions(&installed, Source::Restore, ledger).await;
            }
        }
    }
}
