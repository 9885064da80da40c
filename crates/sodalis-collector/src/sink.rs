//! What a collector needs from its gateway.

use std::net::SocketAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_detect::{ContactKey, Counter, Counts};
use sodalis_protocol::config::Timing;
use sodalis_protocol::{Epoch, LossCause};

use super::{ListenerHealth, TrafficTotals, WatchedSources};

/// The settings with which a collector counts. The gateway supplies them, so that all collectors of
/// a member agree.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    /// Increases with each change during one run of the gateway.
    pub version: u64,
    pub address_space: Vec<IpNet>,
    pub unused_space: Vec<IpNet>,
    pub timing: Timing,
    /// If absent, no [`TrafficTotals`] are measured.
    pub watched_sources: Option<Arc<WatchedSources>>,
    /// A gateway of release 0.4.0 omits it.
    #[serde(default = "ContactKey::create_untagged")]
    pub contact_key: ContactKey,
}

impl Assignment {
    pub fn create_counter(&self) -> Counter {
        let mut counter = Counter::new(&self.address_space, &self.unused_space);
        counter.set_contact_key(self.contact_key);
        counter
    }
}

/// Receives a collector's output. Listener threads call it, so no method may block.
pub trait CountSink: Send + Sync + 'static {
    /// Returns the assignment and the consortium's time in Unix milliseconds, or `None` until the
    /// gateway has supplied them.
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)>;

    /// Returns whether that time can be so wrong that the member must be partial.
    fn is_time_uncertain(&self) -> bool;

    /// Takes the counts of records that arrived in `epoch`.
    fn push_counts(&self, epoch: Epoch, counts: Counts);

    fn add_traffic(&self, traffic: TrafficTotals);

    /// States that records of `epoch` are lost. It precedes the watermark that passes `epoch`.
    fn record_loss(&self, epoch: Epoch, cause: LossCause);

    /// States that `listener` has pushed all its counts of the epochs before `epoch`.
    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch);

    fn update_health(&self, health: ListenerHealth);
}
