//! What a gateway knows that can end a stall of the ledger. Nodes cannot connect to gateways.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::rpc::{Access, Rpc};

/// A gateway sends it to all live nodes while its next entry is late, or no group is known to have
/// its last one. It depends on no traffic.
/// Returns whether the node waits for the gateways, because its group is restored from a backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportStall {
    /// The end of the gateway's ledger.
    pub next_epoch: Epoch,
    /// Whether a restored node has all results of that ledger.
    pub is_ledger_uploaded: bool,
    /// The gateway's own clock, which is independent of the groups'.
    pub wall_millis: u64,
}

impl ReportStall {
    pub const INTERVAL: Duration = Duration::from_secs(2);
}

impl Rpc for ReportStall {
    const METHOD: &'static str = "group.report_stall.v1";
    const ACCESS: Access = Access::Members;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = bool;
}
