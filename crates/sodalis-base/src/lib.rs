//! What the protocol and the network layer share, so that neither depends on the other. No I/O.

mod encoding;
pub mod groups;
pub mod ids;
pub mod protocols;
pub mod rpc;
pub mod time;
pub mod trust;

pub use groups::{GroupId, GroupSet, MAX_GROUP_COUNT, PerGroup, Triple};
pub use ids::{Digest, Epoch, Name, NameError, Party, is_network_address};

/// The largest supported group.
pub const MAX_NODE_COUNT: usize = 256;
