//! Receiving a member's submission, and making it durable in the group.
//!
//! The receiving node keeps the whole submission as the first copy, and sends each shard to its
//! evaluator as the second. So each byte crosses the group's network once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::{GroupState, Record, Roster, RosterNode};
use sodalis_protocol::member_api::{GetReceipt, Submit, SubmitResponse, UploadState};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::submission::{HeaderError, Receipt, SubmissionHeader};
use sodalis_protocol::{Digest, Epoch, Name, Party, Signed};
use tokio::time::Instant;

use super::Shares;
use super::part::{Part, PartDescriptor};
use crate::context::create_peer;
use crate::replication::write_copies;
use sodalis_protocol::epoch::Placement;

/// Longer than a 90 MB/s link needs for one epoch's copies, in a group of eight nodes.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A request without attachments costs as much as an upload, and escapes the limit on bytes.
const MIN_RESUMPTION_INTERVAL: Duration = Duration::from_millis(200);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes the attached shares durable on the called node.
#[derive(Serialize, Deserialize)]
pub struct StorePart(PartDescriptor);

impl Rpc for StorePart {
    const METHOD: &'static str = "shares.store.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

impl Shares {
    pub(super) async fn serve_submit(
        self: Arc<Self>,
        caller: Caller,
        Submit { header }: Submit,
        blobs: Vec<Bytes>,
    ) -> Result<SubmitResponse, CallError> {
        let (epoch, member) = (header.epoch, header.member.clone());
        if caller.party != Party::Member(member.clone()) {
            let cause = format!("{} may not submit as {member}", caller.party);
            return Err(CallError::Unauthorized(cause));
        }
        let submission_id = self.validate_header(&header)?;
        let state = self.context.get_current_state()?;
        if let Some(response) = self.find_response(&state, epoch, &member, submission_id)? {
            return Ok(response);
        }
        let time_since_close = self.check_epoch_window(&state, epoch)?;

        let mut timer = self.stages.start_timer(epoch, &member);
        timer.record_stage("upload", time_since_close);
        let header = Arc::new(header.statement);
        let shards = (0..header.descriptors.len()).collect();
        let blobs = match blobs.is_empty() {
            true => {
                self.admit_resumption(&member)?;
                self.store.list_cached_blobs(epoch, submission_id)
            }
            false => blobs,
        };
        let part =
            self.check_part(PartDescriptor { header: header.clone(), shards }, blobs).await?;
        timer.finish_stage("check");
        self.replicate_part(&part, state.get_roster(self.context.group)).await?;
        timer.finish_stage("replicate");
        let state = self
            .context
            .commit_record(Record::Accept {
                epoch,
                member,
                submission_id,
                is_partial: header.is_partial,
            })
            .await?;
        timer.finish_stage("accept");
        self.find_response(&state, epoch, &header.member, submission_id)?
            .ok_or_else(|| CallError::Unavailable(format!("epoch {epoch} is not open yet")))
    }

    pub(super) async fn serve_receipt(
        self: Arc<Self>,
        caller: Caller,
        GetReceipt { epoch, submission_id }: GetReceipt,
    ) -> Result<UploadState, CallError> {
        let Party::Member(member) = &caller.party else {
            return Err(CallError::Unauthorized(format!("{} is not a member", caller.party)));
        };
        let state = self.context.get_current_state()?;
        if let Some(response) = self.find_response(&state, epoch, member, submission_id)? {
            return Ok(UploadState::Answered(response));
        }
        self.context.check_majority()?;
        self.check_epoch_window(&state, epoch)?;
        if self.store.list_cached_blobs(epoch, submission_id).is_empty() {
            return Ok(UploadState::Missing);
        }
        Ok(UploadState::Received { has_leader: self.context.replica.get_status().leader.is_some() })
    }

    fn admit_resumption(&self, member: &Name) -> Result<(), CallError> {
        let mut times = self.resumption_times.lock();
        if times.get(member).is_some_and(|time| time.elapsed() < MIN_RESUMPTION_INTERVAL) {
            return Err(CallError::Unavailable(format!(
                "{member} resumed an upload less than {MIN_RESUMPTION_INTERVAL:?} ago"
            )));
        }
        times.insert(member.clone(), Instant::now());
        Ok(())
    }

    fn validate_header(&self, header: &Signed<SubmissionHeader>) -> Result<Digest, CallError> {
        header.validate_header(&self.context.get_consortium()).map_err(|error| match error {
            // This node may be the one that lacks a configuration version.
            HeaderError::Configuration { .. } => CallError::from_unavailability(error),
            _ => CallError::from_invalid_request(error),
        })
    }

    /// Returns the answer that the committed `state` fixes for good, if any.
    fn find_response(
        &self,
        state: &GroupState,
        epoch: Epoch,
        member: &Name,
        submission_id: Digest,
    ) -> Result<Option<SubmitResponse>, CallError> {
        let Some(verdict) = state.find_verdict(epoch, member, submission_id) else {
            return Ok(state.is_sealed(epoch).then_some(SubmitResponse::Expired));
        };
        let (group, member) = (self.context.group, member.clone());
        let receipt = Receipt { epoch, group, member, submission_id, verdict };
        let signed =
            self.context.get_keyring().sign_statement(receipt, &self.context.get_consortium());
        Ok(Some(SubmitResponse::Receipt(signed.map_err(CallError::from_unavailability)?)))
    }

    /// Bounds the number of epochs for which a member can have shares stored. Returns the time
    /// since the close of `epoch`.
    fn check_epoch_window(&self, state: &GroupState, epoch: Epoch) -> Result<Duration, CallError> {
        let (consortium, now_millis) =
            (self.context.get_consortium(), self.context.get_group_millis()?);
        let last_epoch = consortium.get_epoch_at(now_millis) + 1;
        let vote_deadline_ms = consortium.get_configuration(epoch).timing.vote_deadline_ms;
        let millis_since_close = now_millis.saturating_sub(consortium.get_close_millis(epoch));
        let cause = if epoch > last_epoch || !state.get_window().contains(&epoch) {
            "is not open yet"
        } else if millis_since_close > vote_deadline_ms {
            "is past its vote deadline"
        } else {
            return Ok(Duration::from_millis(millis_since_close));
        };
        Err(CallError::Unavailable(format!("epoch {epoch} {cause}; group time is {now_millis} ms")))
    }

    /// Returns once every shard of `part`, which has them all, is durable on two nodes.
    async fn replicate_part(
        self: &Arc<Self>,
        part: &Part,
        roster: &Roster,
    ) -> Result<(), CallError> {
        let epoch = part.header.epoch;
        let placement =
            Placement::new(self.context.group, roster, &self.context.create_layout(epoch), epoch);
        let rank_nodes = |&shard| {
            let mut nodes = placement.rank_nodes(shard);
            nodes.sort_by_key(|node| node.name != self.context.name);
            nodes
        };
        let rankings = part.shards.keys().map(rank_nodes).collect();
        let write_shards = |node: &RosterNode, shards: &[usize]| {
            self.clone().store_on_node(node.clone(), part.select_shards(shards))
        };
        write_copies(rankings, MIN_HEDGE_DELAY, write_shards).await.map(drop)
    }

    async fn store_on_node(self: Arc<Self>, node: RosterNode, part: Part) -> Result<(), CallError> {
        if node.name == self.context.name {
            let write = tokio::time::timeout(STORE_TIMEOUT, self.write_part(part));
            return write
                .await
                .map_err(|_| CallError::from_unavailability("the disk did not respond"))?;
        }
        let (peer, (descriptor, blobs)) =
            (create_peer(self.context.group, node.address), part.into_blobs());
        let request = StorePart(descriptor);
        self.context
            .client
            .call_with_attachments(&peer, &request, blobs, STORE_TIMEOUT)
            .await
            .map(drop)
    }

    pub(super) async fn serve_store(
        self: Arc<Self>,
        StorePart(descriptor): StorePart,
        blobs: Vec<Bytes>,
    ) -> Result<(), CallError> {
        self.write_part(self.check_part(descriptor, blobs).await?).await
    }
}
