//! The control plane: runs the epoch state machine of `sodalis-protocol` on a real node.

mod administration;
mod approvals;
mod clock_polls;
mod congestion;
mod founding;
mod group_probes;
mod health;
mod leader;
mod ledger_sync;
mod liveness;
mod member_api;
mod metrics;
mod overload;
mod probes;
mod progress;
mod proposals;
mod readiness;
mod recovery;
mod restart;
mod retirement;
mod speed;
mod speed_rounds;
mod statements;

use std::future::ready;
use std::sync::Arc;

use prometheus_client::registry::Registry;
use sodalis_net::Router;
use sodalis_protocol::epoch::{GetTimeline, StatementStore};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use administration::{ChangeNodes, ListDegradedPaths, SetMaintenance};
pub use clock_polls::GetWallTime;
pub use founding::{FoundGroup, found_when_available};
pub use ledger_sync::PublishEntries;
pub use overload::compute_election_allowance;
pub use recovery::{AcceptCheckpoint, ApplyCheckpoint, BeginRecovery, ProposeCheckpoint};

use crate::context::NodeContext;

/// Adds the control plane's procedures and metrics, and starts its tasks.
pub fn start_control_plane(
    context: &Arc<NodeContext>,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) {
    let store = watch::Sender::new(StatementStore::default());
    let approvals = Arc::default();
    approvals::add_routes(&approvals, router);
    router.add_route(context, probes::answer_probe);
    router.add_route_with_attachments(context, speed::answer_echo);
    router.add_route_with_attachments(context, speed::answer_transfer);
    router.add_route(context, ledger_sync::receive_entries);
    router.add_route(context, member_api::get_group_status);
    router.add_route(context, member_api::announce_member);
    router.add_route(context, member_api::record_abstention);
    router.add_route(context, member_api::advance_clock);
    router.add_route(context, administration::list_degraded_paths);
    router.add_route(context, administration::change_nodes);
    router.add_route(context, founding::receive_founding);
    recovery::add_routes(context, approvals, router);
    router.add_route(context, administration::set_maintenance);
    router.add_route(context, proposals::submit_proposal);
    router.add_route(context, proposals::list_proposals);
    router.add_route(context, clock_polls::get_wall_time);
    router.add_route(context, group_probes::receive_report);
    router.add_route(context, liveness::serve_view);
    router.add_route(&(context.clone(), store.clone()), statements::receive_statement_set);
    let (last_timeline, timelines) = watch::channel(None);
    router.add_route(&timelines, |timelines, _, GetTimeline| ready(Ok(timelines.borrow().clone())));
    registry.register_collector(Box::new(metrics::ControlMetrics(context.clone())));
    tasks.spawn(speed_rounds::measure_periodically(context.clone()));
    tasks.spawn(overload::measure_overload(context.clone()));
    tasks.spawn(context.disk_probe.clone().retry_failed_writes(context.host.clone()));
    tasks.spawn(health::log_failed_epochs(context.clone()));
    tasks.spawn(health::record_ledger_progress(context.clone()));
    tasks.spawn(retirement::follow_retiring_operators(context.clone()));
    tasks.spawn(probes::probe_nodes(context.clone()));
    tasks.spawn(clock_polls::poll_group_times(context.clone()));
    tasks.spawn(liveness::maintain_view(context.clone()));
    let collected_fence = watch::Sender::default();
    tasks.spawn(restart::collect_final_entries(context.clone(), collected_fence.clone()));
    tasks.spawn(leader::lead_group(context.clone(), store, last_timeline, collected_fence));
    tasks.spawn(ledger_sync::store_final_entries(context.clone()));
    tasks.spawn(ledger_sync::follow_other_nodes(context.clone()));
}
