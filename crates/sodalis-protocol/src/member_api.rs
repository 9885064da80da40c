//! The procedures that members call on aggregator nodes, apart from those that read the ledger.

use serde::{Deserialize, Serialize};

use crate::epoch::Roster;
use crate::ledger::ChainHead;
use crate::rpc::{Access, Lane, Rpc};
use crate::submission::{Receipt, SubmissionHeader};
use crate::{Digest, Epoch, Name, Signed};

/// Asks any node for its group's time, live nodes and progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGroupStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The time that a majority of the group's voters' clocks has passed.
    pub unix_millis: u64,
    pub roster: Roster,
    pub leader: Option<Name>,
    pub head: ChainHead,
    /// The newest configuration version that the node knows.
    pub configuration_version: u32,
    /// The epoch for which the calling member must send [`Announce`], if any.
    pub epoch_to_announce: Option<Epoch>,
    /// Whether the group has recently shed an epoch.
    pub is_overloaded: bool,
}

impl Rpc for GetGroupStatus {
    const METHOD: &'static str = "group.status.v1";
    const ACCESS: Access = Access::Consortium;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128 << 10;
    type Response = GroupStatus;
}

/// Tells a group to wait for the calling member in `epoch`, although it missed the previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce {
    pub epoch: Epoch,
}

impl Rpc for Announce {
    const METHOD: &'static str = "group.announce.v1";
    const ACCESS: Access = Access::Members;
    type Response = ();
}

/// Uploads a submission to group `i`. The attachments are, for each shard in order, share
/// components `i` and `i + 1`. Without attachments, the node uses those of an earlier call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub header: Signed<SubmissionHeader>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SubmitResponse {
    Receipt(Signed<Receipt>),
    /// The epoch is final and the group no longer has its seal. The ledger lists the contributors.
    Expired,
}

impl Rpc for Submit {
    const METHOD: &'static str = "shares.submit.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::Bulk;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = SubmitResponse;
}

/// Asks for the answer that [`Submit`] would give without storing anything. It fails if the node's
/// group cannot accept the submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReceipt {
    pub epoch: Epoch,
    pub submission_id: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UploadState {
    Answered(SubmitResponse),
    /// The node needs a [`Submit`] with attachments.
    Missing,
    /// The node has all shares, and its group has not accepted them yet.
    Received {
        has_leader: bool,
    },
}

impl Rpc for GetReceipt {
    const METHOD: &'static str = "shares.get_receipt.v1";
    const ACCESS: Access = Access::Members;
    type Response = UploadState;
}

/// Moves a group's logical clock forward. A consortium on the system clock refuses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvanceClock {
    pub unix_millis: u64,
}

impl Rpc for AdvanceClock {
    const METHOD: &'static str = "group.advance_clock.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}
