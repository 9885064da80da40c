//! Share storage, outside the Raft log.
//!
//! A submission is accepted once each of its shards is durable on two nodes, of which one is
//! normally the shard's evaluator. Shares are deleted as soon as their epoch is final or abandoned.

mod file;
mod maintenance;
mod part;
mod queries;
mod query_handlers;
mod reachability;
mod retrieval;
mod store;
mod submit;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_net::{CallError, Router};
use sodalis_protocol::Name;
use tokio::task::JoinSet;
use tokio::time::Instant;

use part::{Part, PartDescriptor};
pub use queries::{FetchCommonComponent, LookUpShares, ShardQuery};
use store::{ShareStore, StoreError};
pub use submit::StorePart;

use crate::context::NodeContext;
use crate::stages::StageMetrics;

const MAX_CACHED_BYTES: usize = 1 << 30;

pub struct Shares {
    context: Arc<NodeContext>,
    store: Arc<ShareStore>,
    stages: StageMetrics,
    /// When each member last submitted without attachments.
    resumption_times: Mutex<BTreeMap<Name, Instant>>,
    stored_submissions: Gauge,
    repaired_shards: Counter,
    write_errors: Counter,
}

/// Opens the share store, adds its procedures and metrics, and starts its tasks.
pub async fn start_shares(
    context: &Arc<NodeContext>,
    stages: &StageMetrics,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) -> io::Result<Arc<Shares>> {
    let (host, consortium) = (context.host.clone(), context.get_consortium());
    let shares = Arc::new(Shares {
        context: context.clone(),
        store: ShareStore::open_on_host(host, context.group, consortium, MAX_CACHED_BYTES).await?,
        stages: stages.clone(),
        resumption_times: Mutex::default(),
        stored_submissions: Gauge::default(),
        repaired_shards: Counter::default(),
        write_errors: Counter::default(),
    });
    router.add_route_with_attachments(&shares, |shares, caller, request, blobs| {
        shares.serve_submit(caller, request, blobs).map_ok(|response| (response, Vec::new()))
    });
    router.add_route(&shares, Shares::serve_receipt);
    router.add_route_with_attachments(&shares, |shares, _, request, blobs| {
        shares.serve_store(request, blobs).map_ok(|()| ((), Vec::new()))
    });
    router
        .add_route_with_attachments(&shares, |shares, _, request, _| shares.serve_look_up(request));
    router.add_route_with_attachments(&shares, |shares, caller, request, _| {
        shares.serve_fetch(caller, request)
    });
    router
        .add_route_with_attachments(&shares, |shares, _, request, _| shares.serve_gather(request));
    router
        .add_route_with_attachments(&shares, |shares, _, request, _| shares.serve_rebuild(request));
    shares.register_metrics(registry.sub_registry_with_prefix("shares"));
    tasks.spawn(shares.clone().delete_obsolete_shares());
    tasks.spawn(shares.clone().repair_shares());
    Ok(shares)
}

impl Shares {
    fn register_metrics(&self, registry: &mut Registry) {
        let help = "Submissions of which this node holds a shard";
        registry.register("stored_submissions", help, self.stored_submissions.clone());
        let help = "Shards of a submission that repair copied to this node";
        registry.register("repaired_shards", help, self.repaired_shards.clone());
        registry.register("write_errors", "Failed disk writes", self.write_errors.clone());
    }

    async fn check_part(
        &self,
        descriptor: PartDescriptor,
        blobs: Vec<Bytes>,
    ) -> Result<Part, CallError> {
        let (consortium, group) = (self.context.get_consortium(), self.context.group);
        let check = move || Part::check_blobs(&consortium, group, descriptor, &blobs);
        self.context.host.run_compute(check).await.map_err(CallError::from_invalid_request)
    }

    /// Makes `part` durable on this node.
    async fn write_part(&self, part: Part) -> Result<(), CallError> {
        let (state, epoch) = (self.context.replica.get_state(), part.header.epoch);
        let accepted_id = state.find_accepted(epoch).and_then(|ids| ids.get(&part.header.member));
        let is_committed = accepted_id == Some(&part.submission_id);
        self.store.write_part(part, is_committed).await.map_err(|error| {
            if matches!(error, StoreError::Disk(_)) {
                self.write_errors.inc();
                tracing::warn!(%epoch, %error, "the shares are in memory only");
            }
            CallError::from_unavailability(error)
        })
    }
}
