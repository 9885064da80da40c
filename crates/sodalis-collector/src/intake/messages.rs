//! The procedures between a collector process and its gateway.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_detect::Counts;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, Name};

use crate::progress::Progress;
use crate::{Assignment, CollectorHealth, TrafficTotals};

/// Delivers counts. The gateway ignores a `sequence_number` that it has seen, and counts that its
/// restored window may hold, so neither a retry nor a restart counts them twice.
#[derive(Default, Serialize, Deserialize)]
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
    /// What the collector has delivered, `batches` included.
    pub progress: Progress,
    /// Measured since the previous request.
    pub traffic: TrafficTotals,
    pub health: Option<CollectorHealth>,
    /// From the previous response, also of an earlier process of the collector.
    pub expected_collectors: BTreeSet<Name>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GatewayState {
    /// Drawn at the gateway's start.
    pub incarnation: u64,
    /// The consortium's time.
    pub unix_millis: u64,
    /// The gateway would discard the counts of earlier epochs.
    pub first_usable_epoch: Epoch,
    /// Present if the request named another incarnation or assignment version.
    pub assignment: Option<Arc<Assignment>>,
    /// Each collector keeps a copy, from which a gateway with a lost disk restores the list.
    pub expected_collectors: BTreeSet<Name>,
}

impl Rpc for PushCounts {
    const METHOD: &'static str = "intake.push_counts.v2";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = GatewayState;
}

/// Shows that a collector is running. It never queues behind [`PushCounts`], so the gateway can
/// tell a backlog, for which it waits, from an outage, which makes its submission partial.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub instance: u64,
}

impl Rpc for Heartbeat {
    const METHOD: &'static str = "intake.heartbeat.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}
