//! The rows of the address history.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::Evidence;
use sodalis_protocol::Epoch;

/// Shortens `prefix` to at most the length for its address family.
pub(crate) fn limit_length(prefix: IpNet, ipv4_length: u8, ipv6_length: u8) -> IpNet {
    let max_length = if prefix.addr().is_ipv4() { ipv4_length } else { ipv6_length };
    IpNet::new_assert(prefix.addr(), prefix.prefix_len().min(max_length)).trunc()
}

/// Returns the /24 or /48 that contains `prefix`, or `prefix` if it is shorter.
pub(crate) fn widen_to_source(prefix: IpNet) -> IpNet {
    limit_length(prefix, 24, 48)
}

/// These two limits bound the work that a restart repeats at a few seconds.
pub(crate) const MAX_PENDING_EPOCH_COUNT: u64 = 360;

pub(crate) type Row = (IpNet, ReleaseCounts);

/// The epochs that released one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseCounts {
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    pub epoch_count: u32,
    pub evidence: Evidence,
}

impl ReleaseCounts {
    pub(crate) fn merge_newer(&mut self, newer: Self) {
        self.last_epoch = newer.last_epoch;
        self.epoch_count += newer.epoch_count;
        self.evidence = self.evidence.merge_with(newer.evidence);
    }
}
