//! The procedures that members call on aggregator nodes, apart from those that read the ledger.

use std::collections::BTreeSet;
use std::slice::Chunks;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_sketch::ShardDescriptor;

use crate::acceptance::{Acceptance, AcceptanceCertificate};
use crate::epoch::Roster;
use crate::ledger::ChainHead;
use crate::liveness::GroupReport;
use crate::rpc::{Access, Lane, Rpc};
use crate::submission::{Receipt, SubmissionHeader};
use crate::{Digest, Epoch, GroupSet, Name, Signed};

/// Asks any node for its group's time, live nodes and progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGroupStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The time that a majority of the group's voters' clocks has passed.
    pub unix_millis: u64,
    /// How much earlier and how much later than `unix_millis` that time can be.
    pub error_millis: [u64; 2],
    /// Whether `unix_millis` agrees with the node's confirmed estimate of consortium time.
    pub is_time_confirmed: bool,
    pub roster: Roster,
    pub leader: Option<Name>,
    pub head: ChainHead,
    /// The newest configuration version that the node knows.
    pub configuration_version: u32,
    /// The epoch for which the calling member must send [`Announce`], if any.
    pub epoch_to_announce: Option<Epoch>,
    /// What the group reports to the other groups.
    pub liveness: GroupReport,
    /// The groups that two groups report as not answering.
    pub silent_groups: GroupSet,
    /// Whether the group's [fence](crate::restart) covers an epoch that is not final.
    pub is_fenced: bool,
    /// What callers add to their timeouts and poll intervals, because most voters lack CPU time.
    #[serde(default)]
    pub overload_allowance_millis: u64,
}

impl GroupStatus {
    /// Returns the least and the greatest time that the group can have had.
    pub fn get_millis_range(&self) -> [u64; 2] {
        let [earlier, later] = self.error_millis;
        [self.unix_millis.saturating_sub(earlier), self.unix_millis.saturating_add(later)]
    }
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

/// Uploads distinct shards to their evaluator in a group. The attachments are that group's components
/// of each shard, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadShards {
    pub epoch: Epoch,
    pub configuration_hash: Digest,
    pub shards: Vec<UploadedShard>,
    /// Of the roster that selected the node. A node with a newer one forwards a misplaced shard.
    pub roster_generation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadedShard {
    pub index: usize,
    pub descriptor: ShardDescriptor,
}

impl UploadShards {
    /// Returns the upload of one shard of the submission with `header`, by a caller without a roster.
    pub fn for_shard(header: &SubmissionHeader, index: usize, descriptor: ShardDescriptor) -> Self {
        let SubmissionHeader { epoch, configuration_hash, .. } = *header;
        let shards = vec![UploadedShard { index, descriptor }];
        Self { epoch, configuration_hash, shards, roster_generation: 0 }
    }
}

/// Returns the attachments of each of `shard_count` shards, which all have equally many.
pub fn split_attachments<T>(
    attachments: &[T],
    shard_count: usize,
) -> Result<Chunks<'_, T>, String> {
    let count = attachments.len();
    if count == 0 || !count.is_multiple_of(shard_count) {
        return Err(format!("{count} attachments are not the components of {shard_count} shards"));
    }
    Ok(attachments.chunks(count / shard_count))
}

impl Rpc for UploadShards {
    const METHOD: &'static str = "shares.upload.v2";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::Bulk;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 64 << 10;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    /// For each shard, the node that has it in its memory.
    type Response = Vec<Name>;
}

/// Completes a submission, at any node of a group, and waits for the group's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub header: Arc<Signed<SubmissionHeader>>,
    /// Set once the caller has collected enough acceptances.
    pub certificate: Option<Arc<AcceptanceCertificate>>,
    /// Whether the caller uploads shares to this group. The spare normally gets none.
    pub has_shares: bool,
    /// Whether the caller has this group's acceptance. If not, the node answers as soon as it has one.
    pub has_acceptance: bool,
    /// The node answers as soon as its group has a newer roster.
    pub roster_generation: u64,
    /// The node answers after this time at the latest.
    pub wait_millis: u64,
}

impl Submit {
    /// Returns the first poll of an upload with shares, which the node answers at once.
    pub fn new(header: Arc<Signed<SubmissionHeader>>) -> Self {
        Self {
            header,
            certificate: None,
            has_shares: true,
            has_acceptance: false,
            roster_generation: 0,
            wait_millis: 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SubmitResponse {
    Receipt(Signed<Receipt>),
    /// The epoch is decided and the group has no receipt to give. The ledger lists the contributors.
    Expired,
    /// The caller must repeat the call.
    Pending {
        /// Shards that their evaluators lack.
        missing_shards: BTreeSet<usize>,
        /// Set if it is newer than the caller's.
        roster: Option<Arc<Roster>>,
        /// Set if the group has accepted the submission, and the caller lacks that statement.
        acceptance: Option<Signed<Acceptance>>,
        /// Whether the group has committed the submission's certificate.
        is_certified: bool,
    },
}

impl Rpc for Submit {
    const METHOD: &'static str = "shares.submit.v2";
    const ACCESS: Access = Access::Members;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = GetGroupStatus::MAX_FOREIGN_RESPONSE_BYTES;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = SubmitResponse;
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
