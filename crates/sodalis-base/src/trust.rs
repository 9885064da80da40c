//! What the network layer needs to know of the consortium's configuration.

use std::collections::BTreeMap;

use ipnet::IpNet;

use crate::{GroupId, Party};

/// The parties that may connect, and the addresses of their servers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrustSet {
    /// The PEM certificate of each certificate authority. A party may have several.
    pub authorities: Vec<(Party, String)>,
    /// The prefixes that contain each group's nodes. A group without an entry may be anywhere.
    pub networks: BTreeMap<GroupId, Vec<IpNet>>,
    /// The most that a member sends to one group in one epoch. Its quota grows with this.
    pub upload_bytes: usize,
}

/// A configuration history.
pub trait TrustSource: Send + Sync + 'static {
    /// Returns the set that applies at `unix_millis`.
    fn get_trust_set(&self, unix_millis: u64) -> TrustSet;
}

impl TrustSource for TrustSet {
    fn get_trust_set(&self, _unix_millis: u64) -> TrustSet {
        self.clone()
    }
}
