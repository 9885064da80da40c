//! The procedures between a collector process and its gateway. No request's or response's size
//! depends on the member's traffic.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_detect::Counts;
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::rpc::{Access, DecodeError, Lane, Rpc, decode_message, encode_message};
use sodalis_protocol::{Epoch, LossCause, Name};

use crate::progress::{MAX_LOSS_COUNT, Progress};
use crate::source_changes::SourceChanges;
use crate::{Assignment, ClockReading, CollectorHealth, TrafficTotals};

/// The longest encoding of a [`CollectorState`]. An epoch takes up to 10 bytes, and a cause one.
const STATE_BYTES: usize = 11 * (MAX_LOSS_COUNT + 5);

/// Delivers counts, in [`PushFrame`]s. The gateway ignores a message that it has seen, and counts
/// that its restored window may hold, so neither a retry nor a restart counts them twice.
#[derive(Default, Serialize, Deserialize)]
pub struct PushCounts {
    /// The newest that was known before the first frame left.
    pub gateway_incarnation: Option<u64>,
    /// Counts with the epoch in which their records arrived.
    pub batches: Vec<(Epoch, Counts)>,
    /// What the collector has delivered, `batches` included.
    pub progress: Progress,
    /// Measured since the previous message.
    pub traffic: TrafficTotals,
    pub health: Option<CollectorHealth>,
}

/// A part of the stream of encoded [`PushCounts`], or only padding. Numbers are little-endian arrays,
/// whose encoding has a fixed size.
#[derive(Serialize, Deserialize)]
pub struct PushFrame {
    /// Drawn at the collector's start.
    pub instance: u64,
    /// The start of the first message that no gateway process has confirmed.
    pub start_offset: [u8; 8],
    /// The position of `payload` in the stream of `instance`.
    pub offset: [u8; 8],
    /// What lies beyond this many bytes of `payload` is padding.
    pub length: [u8; 4],
    /// With the padding, whether or not that was sent.
    pub padded_length: [u8; 4],
    /// The epoch in which it left, by the collector's clock.
    pub epoch: [u8; 8],
    pub payload: Bytes,
}

impl Rpc for PushFrame {
    const METHOD: &'static str = "intake.push_frame.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = FrameReceipt;
}

#[derive(Serialize, Deserialize)]
pub struct FrameReceipt {
    pub incarnation: u64,
    /// The position of the first byte of the stream that the gateway lacks.
    pub received_offset: [u8; 8],
}

/// Shows that a collector is running. It never queues behind a [`PushFrame`], so the gateway can
/// tell a backlog from an outage.
#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    pub instance: u64,
    /// From the previous response, also of an earlier process of the collector.
    pub expected_collectors: BTreeSet<Name>,
    /// The length of an encoded [`CollectorState`] in two bytes, and that state padded to `STATE_BYTES`.
    state: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct CollectorState {
    /// What the listeners have counted, delivered or not.
    pub progress: Progress,
    /// Why counts of the epoch before its watermark would come too late.
    pub backlog_cause: LossCause,
    /// By the collector's clock, listeners without a backlog would have reached this watermark.
    pub expected_watermark: Epoch,
    /// Its `link_mbit_per_second`.
    pub mbit_per_second: u16,
    /// The time since the start of its process.
    pub uptime_millis: u64,
}

impl Heartbeat {
    pub fn new(instance: u64, expected_collectors: BTreeSet<Name>, state: &CollectorState) -> Self {
        let encoded = encode_message(state);
        let mut state = [&(encoded.len() as u16).to_le_bytes(), &encoded[..]].concat();
        state.resize(2 + STATE_BYTES, 0);
        Self { instance, expected_collectors, state: state.into() }
    }

    pub fn decode_state(&self) -> Result<CollectorState, DecodeError> {
        let encoded = self
            .state
            .split_first_chunk()
            .and_then(|(length, rest)| rest.get(..usize::from(u16::from_le_bytes(*length))));
        decode_message(encoded.unwrap_or_default())
    }
}

#[derive(Serialize, Deserialize)]
pub struct GatewayState {
    /// Drawn at the gateway's start.
    pub incarnation: u64,
    pub clock: ClockReading,
    /// The gateway would discard the counts of earlier epochs, if `clock` is synchronized.
    pub first_usable_epoch: Epoch,
    /// No close waits for the counts of earlier epochs.
    pub open_epoch: Epoch,
    pub assignment_version: u64,
    pub configuration_version: u32,
    /// Whether a process that started later is connected with the same name. The receiver must then exit.
    pub is_replaced: bool,
    /// Each collector keeps a copy, from which a gateway with a lost disk restores the list.
    pub expected_collectors: BTreeSet<Name>,
}

impl Rpc for Heartbeat {
    const METHOD: &'static str = "intake.heartbeat.v2";
    const ACCESS: Access = Access::OwnParty;
    type Response = GatewayState;
}

#[derive(Serialize, Deserialize)]
pub struct GetAssignment;

impl Rpc for GetAssignment {
    const METHOD: &'static str = "intake.assignment.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    /// With the gateway's incarnation.
    type Response = (u64, Arc<Assignment>);
}

/// Asks for the steps from a known assignment's watched sources to the current ones.
#[derive(Serialize, Deserialize)]
pub struct GetSourceChanges {
    pub incarnation: u64,
    pub known_version: u64,
}

impl Rpc for GetSourceChanges {
    const METHOD: &'static str = "intake.source_changes.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    /// One step for each later version. After `None`, the caller needs [`GetAssignment`].
    type Response = Option<Vec<Arc<SourceChanges>>>;
}

/// Asks for the configuration versions that follow `known_version`.
#[derive(Serialize, Deserialize)]
pub struct GetVersions {
    pub known_version: u32,
}

impl Rpc for GetVersions {
    const METHOD: &'static str = "intake.versions.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    type Response = Vec<SignedConfiguration>;
}
