//! The changes that a member's operators act on, in a durable log.

mod compaction;
mod consumers;
mod cursor;
mod id;
mod import;
mod line_checksums;
mod log;
mod own_floods;
mod sources;
mod storage;
mod tracker;
mod version2;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{BlocklistEntry, Evidence};
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

pub use self::consumers::ConsumerSet;
pub use self::cursor::{EventBatch, EventCursor};
pub(crate) use self::import::rebuild_event_log;
pub use self::line_checksums::LineChecksums;
pub use self::log::EventLog;
pub use self::own_floods::OwnFloodUpdate;
pub(crate) use self::storage::read_progress;
pub(crate) use self::tracker::Tracker;
pub(crate) use self::version2::convert_format_2;
pub use id::EventId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub id: EventId,
    /// When the gateway recorded the change. It never decreases.
    pub time: Timestamp,
    /// When the change took effect, if that was over 10 s earlier, as during a stop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub occurred: Option<Timestamp>,
    /// The epoch that caused the change; for an expiry, the newest published one.
    pub epoch: Epoch,
    #[serde(flatten)]
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Change {
    SourceListed(BlocklistEntry),
    /// The entry's `action` has changed, or the `vectors` that its rate limit covers.
    SourceChanged(BlocklistEntry),
    SourceExpired {
        prefix: IpNet,
        reason: RemovalReason,
    },
    FloodStarted {
        vector: Vector,
        min_packets_per_second: u64,
        spoofed: bool,
    },
    FloodEnded {
        vector: Vector,
    },
    OwnSourceListed {
        prefix: IpNet,
        #[serde(flatten)]
        evidence: Evidence,
    },
    OwnFloodStarted(OwnFlood),
    OwnFloodEnded {
        #[serde(flatten)]
        flood: OwnFlood,
        /// Whether the flow records have stopped, so that the flood may continue.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        flows_stopped: bool,
    },
}

/// A flood of one of the member's prefixes with one vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnFlood {
    pub destination: IpNet,
    pub vector: Vector,
    /// The start of the first epoch that had the flood, and the close of the last.
    pub first_seen: Timestamp,
    pub last_seen: Timestamp,
    /// The rates above the destination's baseline, in the last of those epochs.
    pub packets_per_second: u64,
    pub bits_per_second: u64,
    pub peak_packets_per_second: u64,
    pub peak_bits_per_second: u64,
    /// Whether the sources look random.
    pub spoofed: bool,
    /// Whether several members have had this vector meanwhile. `None` without a published result.
    pub shared: Option<bool>,
}

impl OwnFlood {
    pub fn get_key(&self) -> (IpNet, Vector) {
        (self.destination, self.vector)
    }

    /// Returns this state of a flood with the period and the peaks of an `earlier` one.
    pub fn merge_earlier(self, earlier: &Self) -> Self {
        Self {
            first_seen: self.first_seen.min(earlier.first_seen),
            last_seen: self.last_seen.max(earlier.last_seen),
            peak_packets_per_second: self
                .peak_packets_per_second
                .max(earlier.peak_packets_per_second),
            peak_bits_per_second: self.peak_bits_per_second.max(earlier.peak_bits_per_second),
            shared: self.shared.max(earlier.shared),
            ..self
        }
    }
}

/// The `type` of a [`Change`]. The names of webhooks' cursors depend on the order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventType {
    SourceListed,
    SourceChanged,
    SourceExpired,
    FloodStarted,
    FloodEnded,
    OwnSourceListed,
    OwnFloodStarted,
    OwnFloodEnded,
}

impl EventType {
    pub const ALL: [Self; 8] = [
        Self::SourceListed,
        Self::SourceChanged,
        Self::SourceExpired,
        Self::FloodStarted,
        Self::FloodEnded,
        Self::OwnSourceListed,
        Self::OwnFloodStarted,
        Self::OwnFloodEnded,
    ];

    /// Returns the name used in JSON.
    pub fn get_name(self) -> String {
        serde_json::json!(self).as_str().unwrap_or_default().to_owned()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemovalReason {
    Expired,
    /// The entry had not expired: the allowlist, `max_entries` or another setting removed it.
    Policy,
}
