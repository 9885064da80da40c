//! The successive states of the blocklist, as its consumers follow them.

use std::ops::Range;
use std::sync::Arc;

use sodalis_blocklist::Blocklist;
use sodalis_protocol::Epoch;
use tokio::sync::watch;

use super::Policy;

/// How much of the consortium's ledger the list has covered since the start.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    #[default]
    Loading,
    /// The stored results have been read, but the groups are unreachable. The disk may be an old
    /// one and the clock wrong, so the list is stale, and nothing durable may follow from it.
    Local,
    /// The results up to the groups' heads have been read, and the time is known.
    Confirmed,
}

#[derive(Clone)]
pub struct BlocklistVersion {
    pub blocklist: Arc<Blocklist>,
    /// The one from which `blocklist` follows.
    pub policy: Arc<Policy>,
    pub readiness: Readiness,
    /// Whether it may lack entries that `policy` finds only by reading the results again.
    pub is_rebuilding: bool,
    /// The unexpired epochs that have been read. All before its end have been read or have expired.
    pub epochs: Range<Epoch>,
}

/// Yields the current blocklist, and then each later one. A slow reader skips to the newest.
pub struct BlocklistVersions(pub(super) watch::Receiver<Option<BlocklistVersion>>);

impl BlocklistVersions {
    pub async fn wait_for_next(&mut self) -> Arc<Blocklist> {
        self.wait_for_readiness(Readiness::Loading).await.blocklist
    }

    pub async fn wait_for_confirmed(&mut self) -> BlocklistVersion {
        self.wait_for_readiness(Readiness::Confirmed).await
    }

    pub async fn wait_for_readiness(&mut self, readiness: Readiness) -> BlocklistVersion {
        while self.0.changed().await.is_ok() {
            if let Some(version) = self.0.borrow_and_update().clone()
                && version.readiness >= readiness
            {
                return version;
            }
        }
        std::future::pending().await
    }
}
