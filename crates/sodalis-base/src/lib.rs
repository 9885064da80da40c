//! What the protocol and the network layer share, so that neither depends on the other. No I/O.

pub mod ids;
pub mod rpc;
pub mod trust;

pub use ids::{Digest, Epoch, GroupId, Name, NameError, Party, PerGroup, is_network_address};

/// The largest supported group.
pub const MAX_NODE_COUNT: usize = 256;
