//! The description of a remote procedure, and the binary encoding of all messages.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::encoding::{
    DecodeError, decode_message, decode_value, embedded_message, encode_message, encode_value,
};

/// Selects a connection, so that large transfers do not delay small messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Bulk,
    /// For calls that the server holds open for seconds, during which its silence is no failure.
    LongPoll,
    /// The same for small messages, which share the thread and the priority of `Control`.
    ControlPoll,
}

impl Lane {
    pub fn is_control(self) -> bool {
        matches!(self, Self::Control | Self::ControlPoll)
    }

    pub fn is_long_poll(self) -> bool {
        matches!(self, Self::LongPoll | Self::ControlPoll)
    }
}

/// Who may call a procedure. The server checks it before it decodes the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Processes of the server's own group or member.
    OwnParty,
    /// Nodes of any aggregator group.
    Groups,
    /// Processes of any member.
    Members,
    /// Any group or member of the consortium.
    Consortium,
}

/// A request type. Every procedure is idempotent, so a caller may always retry.
///
/// A release may append fields with a `#[serde(default)]` to the structures in a request or a
/// response. `docs/internals/compatibility.md` has the rules.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The name on the wire. Any other change of either type needs a new name.
    const METHOD: &'static str;
    const ACCESS: Access;
    const LANE: Lane = Lane::Control;
    /// Limits a response that may come from another party, not counting its attachments. A decoded
    /// body can be many times larger, so one group could otherwise stall a chosen gateway.
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 4 << 20;
    /// Limits the attachments of such a response together, below the transport's own limit.
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = usize::MAX;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}
