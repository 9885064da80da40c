//! Receives members' uploads, and accepts the complete ones.
//!
//! A gateway sends each shard to its evaluator ([`shards`]), and the header to any node. That node
//! asks the evaluators ([`checks`]), commits the `Accept` ([`acceptance`]), and answers the gateway's
//! polls ([`receipts`]). The calls and records between nodes go in [`batches`].

mod acceptance;
mod batches;
mod checks;
mod copy_priority;
mod milestones;
mod receipts;
mod records;
mod shards;
mod standby;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryFutureExt;
use parking_lot::Mutex;
use sodalis_net::{CallError, Router};
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::{Epoch, Name};
use tokio::task::JoinSet;
use tokio::time::Instant;

use acceptance::Acceptance;
use batches::BatchQueue;
use checks::CheckSender;
pub use checks::CheckShards;
use copy_priority::CopyPriority;
use milestones::Milestones;
use records::RecordProposer;
pub use shards::ForwardShards;
use shards::ShardForwarder;

use crate::context::NodeContext;
use crate::stages::StageMetrics;
use crate::store::ShareStore;

struct Ingest {
    context: Arc<NodeContext>,
    store: Arc<ShareStore>,
    stages: StageMetrics,
    milestones: Milestones,
    copy_priority: CopyPriority,
    forwards: Arc<BatchQueue<ShardForwarder>>,
    checks: Arc<BatchQueue<CheckSender>>,
    records: Arc<BatchQueue<RecordProposer>>,
    /// The submissions whose header this node has received.
    acceptances: Mutex<BTreeMap<Epoch, BTreeMap<Name, Vec<Acceptance>>>>,
    start_time: Instant,
}

/// Adds the procedures for uploads, and starts their task.
pub fn start_ingest(
    context: &Arc<NodeContext>,
    store: &Arc<ShareStore>,
    stages: &StageMetrics,
    router: &mut Router,
    tasks: &mut JoinSet<()>,
) {
    let ingest = Arc::new(Ingest {
        context: context.clone(),
        store: store.clone(),
        stages: stages.clone(),
        milestones: Milestones::start_task(context, tasks),
        copy_priority: CopyPriority::default(),
        forwards: BatchQueue::new(ShardForwarder::new(context.clone())),
        checks: BatchQueue::new(CheckSender(context.clone())),
        records: BatchQueue::new(RecordProposer(context.clone())),
        acceptances: Mutex::default(),
        start_time: Instant::now(),
    });
    router.add_route_with_attachments(&ingest, |ingest, caller, request, blobs| {
        ingest.serve_upload(caller, request, blobs).map_ok(|holders| (holders, Vec::new()))
    });
    router.add_route_with_attachments(&ingest, |ingest, _, request, blobs| {
        ingest.serve_forward(request, blobs).map_ok(|results| (results, Vec::new()))
    });
    router.add_route(&ingest, |ingest, _, request| ingest.serve_checks(request));
    router.add_route(&ingest, Ingest::serve_submit);
}

impl Ingest {
    /// Bounds the number of epochs for which a member can have shares stored.
    fn check_epoch_window(&self, state: &GroupState, epoch: Epoch) -> Result<(), CallError> {
        let (consortium, now_millis) =
            (self.context.get_consortium(), self.context.get_group_millis()?);
        let vote_deadline_ms = consortium.get_configuration(epoch).timing.vote_deadline_ms;
        let millis_since_close = now_millis.saturating_sub(consortium.get_close_millis(epoch));
        let cause = if epoch > consortium.get_epoch_at(now_millis) + 1
            || epoch >= state.get_window(&consortium).end
            || state.is_far_past_seals(self.context.group, epoch, &consortium)
        {
            "is not open yet"
        } else if !self.context.get_tenure().contains(epoch) {
            "is outside this operator's tenure of its group"
        } else if millis_since_close > vote_deadline_ms {
            "is past its endorsement deadline"
        } else if self.context.are_shares_obsolete(state, epoch)
            && !self.context.is_before_seal_deadline(epoch)
        {
            return Err(CallError::Invalid(format!("epoch {epoch} is decided")));
        } else {
            return Ok(());
        };
        Err(CallError::Unavailable(format!("epoch {epoch} {cause}; group time is {now_millis} ms")))
    }
}
