//! The procedure between a collector process and its gateway.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_detect::Counts;
use sodalis_protocol::Epoch;
use sodalis_protocol::rpc::{Access, Lane, Rpc};

use crate::{Assignment, CollectorHealth, TrafficTotals};

/// Delivers counts. The gateway counts them only if `gateway_incarnation` is its own and
/// `sequence_number` is new, so neither a retry nor a restart counts them twice.
#[derive(Serialize, Deserialize)]
pub(crate) struct PushCounts {
    /// Drawn at the collector's start.
    pub instance: u64,
    /// Increases with each request of `instance`, and stays the same in a retry.
    pub sequence_number: u64,
    /// From the previous response.
    pub gateway_incarnation: Option<u64>,
    pub assignment_version: u64,
    /// Counts with the epoch in which their records arrived.
    pub batches: Vec<(Epoch, Counts)>,
    /// Later requests hold no counts of the epochs before this one.
    pub watermark: Option<Epoch>,
    /// Measured since the previous request.
    pub traffic: TrafficTotals,
    pub health: Option<CollectorHealth>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GatewayState {
    /// Drawn at the gateway's start.
    pub incarnation: u64,
    /// The consortium's time.
    pub unix_millis: u64,
    /// Present if the request named another incarnation or assignment version.
    pub assignment: Option<Arc<Assignment>>,
}

impl Rpc for PushCounts {
    const METHOD: &'static str = "intake.push_counts.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = GatewayState;
}
