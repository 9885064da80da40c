//! Makes a shard durable on its evaluator and its standby.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::CallError;
use sodalis_net::timeouts::{
    COPY_RETRY_INTERVAL, COPY_TIMEOUT, SHARE_COPY_HEDGE_DELAY, STALLED_EVALUATION_DELAY,
    STALLED_EVALUATION_DELAY_PER_MEMBER, STALLED_SEAL_DELAY,
};
use sodalis_protocol::Statement;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{Placement, RosterNode};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use tokio::time::{Instant, sleep_until, timeout};

use super::{EpochShares, ShardRecord, ShareStore, SubmittedShard};
use crate::context::{NodeContext, create_peer};
use crate::replication::{count_durable_copies, write_copies};

/// The shards that one node copies at a time. The others wait if the stall ends.
pub(super) const MAX_CONCURRENT_COPY_COUNT: usize = 32;
/// The load allowances that lengthen [`STALLED_SEAL_DELAY`]: 2.4 s with 400 members.
const SEAL_ALLOWANCE_FACTOR: u32 = 4;

/// Makes a shard durable on the called node, and returns whether that node has it. The attachments are
/// the components, unless the node is the standby and already has them in its memory.
#[derive(Serialize, Deserialize)]
pub struct StoreCopy(ShardRecord);

impl Rpc for StoreCopy {
    const METHOD: &'static str = "shares.store_copy.v2";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = bool;
}

/// Waits until no upload has arrived for so long that copies delay neither uploads nor gates.
pub async fn wait_until_stalled(context: &NodeContext, shares: &EpochShares) {
    // A logical clock advances only after the receipts.
    while context.get_consortium().get_latest().timing.clock == ClockKind::System
        && let stall_time = compute_stall_time(context, shares)
        && stall_time > Instant::now()
    {
        sleep_until(stall_time).await;
    }
}

fn compute_stall_time(context: &NodeContext, shares: &EpochShares) -> Instant {
    let (state, allowance) = (context.replica.get_state(), context.compute_load_allowance());
    let transfer_time = shares.get_last_transfer_time();
    let open = state.get_open_epochs().get(&shares.epoch);
    let timing = context.get_consortium().get_configuration(shares.epoch).timing;
    let endorsement_deadline = Duration::from_millis(timing.vote_deadline_ms);
    let stall_time = match open.and_then(|open| open.manifest.as_ref()) {
        // Among many members, the seal usually waits for a late one.
        None => transfer_time + STALLED_SEAL_DELAY + SEAL_ALLOWANCE_FACTOR * allowance,
        Some(manifest) => {
            let delay = STALLED_EVALUATION_DELAY_PER_MEMBER * manifest.contributors.len() as u32;
            transfer_time + STALLED_EVALUATION_DELAY + delay.min(endorsement_deadline / 3)
        }
    };
    // A large consortium's copies would slow an evaluation that is overloaded, but still advances.
    let step_time = context.progress.find_last_step_time().filter(|_| !allowance.is_zero());
    step_time.map_or(stall_time, |time| {
        (time + 2 * allowance).min(transfer_time + endorsement_deadline * 2 / 3).max(stall_time)
    })
}

impl ShareStore {
    /// Returns once `submitted` has its durable copies. A repeated call sends no further one, so
    /// the work continues if the caller is cancelled.
    pub async fn replicate_shard(
        self: Arc<Self>,
        submitted: SubmittedShard,
    ) -> Result<(), CallError> {
        // A check is repeated while it waits, and must not start a task each time.
        let mut is_durable = submitted.1.is_durable.clone().lock_owned().await;
        let epoch = submitted.0.epoch;
        if self.context.replica.get_state().are_shares_obsolete(epoch) {
            return Err(CallError::from_unavailability("the epoch is decided"));
        }
        if *is_durable {
            return Ok(());
        }
        let shares = self.get_epoch_shares(epoch);
        let replicate = async move {
            tokio::select! {
                biased;
                () = shares.obsolescence.cancelled() => {
                    Err(CallError::from_unavailability("the epoch is decided, or has expired"))
                }
                result = self.write_shard_copies(&submitted) => result.map(|()| *is_durable = true),
            }
        };
        tokio::spawn(replicate).await.map_err(CallError::from_unavailability)?
    }

    async fn write_shard_copies(&self, submitted: &SubmittedShard) -> Result<(), CallError> {
        let (context, (header, shard)) = (&self.context, submitted);
        // If most disks of the group are full, each attempt sends the shard to every node.
        if shard.copy_failure_time.lock().is_some_and(|time| time.elapsed() < COPY_RETRY_INTERVAL) {
            return Err(CallError::from_unavailability("too few nodes could store the shard"));
        }
        let _permit = self.copy_permits.acquire().await;
        let shares = self.get_epoch_shares(header.epoch);
        wait_until_stalled(context, &shares).await;
        let roster = context.get_own_roster();
        let placement = Placement::new(context.group, &roster, &shares.layout, header.epoch);
        let request = StoreCopy(ShardRecord::new(header, shard));
        let write_copy = async |node: RosterNode| {
            if node.name == context.name {
                return self.write_shard(submitted.clone()).await;
            }
            let peer = create_peer(context.group, &node.address);
            let send_request =
                |blobs| context.client.call_with_attachments(&peer, &request, blobs, COPY_TIMEOUT);
            let is_standby = shard.standby.try_lock().is_ok_and(|it| it.as_ref() == Some(&node));
            if !(is_standby && send_request(Vec::new()).await?.0) {
                send_request(shard.shares.blobs.clone()).await?;
            }
            Ok(())
        };
        let ranking = placement.rank_nodes(shard.metadata.shard);
        write_copies(ranking, count_durable_copies(&roster), SHARE_COPY_HEDGE_DELAY, &write_copy)
            .await
            .inspect_err(|_| *shard.copy_failure_time.lock() = Some(Instant::now()))
    }

    pub(super) async fn serve_copy(
        self: Arc<Self>,
        StoreCopy(record): StoreCopy,
        blobs: Vec<Bytes>,
    ) -> Result<bool, CallError> {
        let submitted = if blobs.is_empty() {
            let ShardRecord { header, shard, .. } = &record;
            let id = header.compute_digest(&self.context.get_consortium());
            let shares = self.get_epoch_shares(header.epoch);
            let Some(known) = shares.find_shard(&header.member, id, *shard) else {
                return Ok(false);
            };
            known
        } else {
            self.insert_record(&record, blobs)?
        };
        self.write_shard(submitted).await.map(|()| true)
    }

    async fn write_shard(&self, submitted: SubmittedShard) -> Result<(), CallError> {
        let epoch = submitted.0.epoch;
        let write = timeout(COPY_TIMEOUT, self.files.write_shard(submitted)).await;
        write.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(|error| {
            if !self.context.replica.get_state().are_shares_obsolete(epoch) {
                self.write_errors.inc();
                tracing::warn!(%epoch, %error, "the shares are in memory only");
            }
            CallError::Unavailable(format!("cannot write shares: {error}"))
        })
    }
}
