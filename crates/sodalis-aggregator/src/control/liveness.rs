//! Computes the group's [`LivenessView`] on its leader, and passes it to the other nodes.
//!
//! The view is not in the Raft log, because no safety property depends on it, and a restarted group
//! learns it again from the other groups.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{
    IDLE_REPORT_INTERVAL, LEARNER_PROBE_INTERVAL, PROBE_INTERVAL, PROBE_TIMEOUT, SESSION_LEAD_TIME,
};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::config::Timing;
use sodalis_protocol::liveness::{EpochPosition, LivenessView};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, GroupSet};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::group_probes::probe_group;
use crate::context::{NodeContext, create_peer};

/// Gives the leader a node's delayed epochs, and waits until its view differs from the node's.
#[derive(Serialize, Deserialize)]
pub struct FollowView {
    known_view: Arc<LivenessView>,
    delayed_epochs: BTreeSet<Epoch>,
}

impl Rpc for FollowView {
    const METHOD: &'static str = "group.follow_liveness.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    type Response = Arc<LivenessView>;
}

pub async fn serve_view(
    context: Arc<NodeContext>,
    _: Caller,
    FollowView { known_view, delayed_epochs }: FollowView,
) -> Result<Arc<LivenessView>, CallError> {
    delayed_epochs.into_iter().for_each(|epoch| context.liveness.report_delay(epoch));
    let mut views = context.liveness.watch_view();
    let _ = timeout(LEARNER_PROBE_INTERVAL, views.wait_for(|view| *view != known_view)).await;
    Ok(context.liveness.get_view())
}

/// Keeps this node's view current, as the leader or as a follower.
pub async fn maintain_view(context: Arc<NodeContext>) {
    let mut statuses = context.replica.watch_status();
    loop {
        let status = statuses.borrow_and_update().clone();
        let maintenance = async {
            match status.get_leader_node() {
                _ if status.is_leader => compute_views(&context).await,
                Some(leader) if leader.name != context.name => {
                    follow_leader(&context, create_peer(context.group, &leader.address)).await
                }
                _ => pending().await,
            }
        };
        let change = statuses.wait_for(|new| {
            new.is_leader != status.is_leader || new.get_leader_node() != status.get_leader_node()
        });
        tokio::select! {
            biased;
            changed = change => if changed.is_err() {
                return;
            },
            never = maintenance => match never {},
        }
    }
}

async fn follow_leader(context: &NodeContext, leader: Peer) -> Infallible {
    let mut delays = context.liveness.delays.subscribe();
    loop {
        let delayed_epochs = delays.borrow_and_update().clone();
        let request = FollowView { known_view: context.liveness.get_view(), delayed_epochs };
        let timeout = LEARNER_PROBE_INTERVAL + PROBE_TIMEOUT;
        tokio::select! {
            biased;
            response = context.client.call_rpc(&leader, &request, timeout) => match response {
                Ok(view) => context.liveness.set_view(view),
                Err(_) => sleep(PROBE_INTERVAL).await,
            },
            Ok(()) = delays.changed() => {}
        }
    }
}

async fn compute_views(context: &NodeContext) -> Infallible {
    let suspected_groups =
        watch::Sender::new(context.liveness.get_view().own_report.suspected_groups);
    let other_groups = GroupSet::FOUR.without(context.group).into_iter();
    let probes = join_all(other_groups.map(|group| probe_group(context, group, &suspected_groups)));
    tokio::join!(biased; apply_reports(context, suspected_groups.subscribe()), probes).0
}

async fn apply_reports(
    context: &NodeContext,
    mut suspected_groups: watch::Receiver<GroupSet>,
) -> Infallible {
    let liveness = &context.liveness;
    let (mut reports, mut delays) = (liveness.reports.subscribe(), liveness.delays.subscribe());
    let mut previous_head = context.replica.get_state().get_head();
    loop {
        let state = context.replica.get_state();
        let (head, is_in_maintenance) = (state.get_head(), state.is_in_maintenance());
        let has_new_entry = std::mem::replace(&mut previous_head, head) != head;
        let unix_millis = context.get_group_millis().unwrap_or_default();
        let timing = context.get_consortium().get_configuration(head.next_epoch).timing;
        let position = compute_position(&timing, head.next_epoch, unix_millis, has_new_entry);
        let previous_view = liveness.get_view();
        let mut view = LivenessView::clone(&previous_view);
        view.update_groups(&context.get_consortium(), head.next_epoch);
        view.own_report.is_in_maintenance = is_in_maintenance;
        view.own_report.suspected_groups = *suspected_groups.borrow_and_update();
        delays.borrow_and_update().range(head.next_epoch..).for_each(|&it| view.add_own_delay(it));
        reports.mark_unchanged();
        view.apply_reports(context.group, liveness.list_current_reports(), position);
        log_changes(&previous_view, &view);
        liveness.set_view(Arc::new(view));
        let state_change = context.wait_for_state(|new| {
            (new.get_head() != head || new.is_in_maintenance() != is_in_maintenance).then_some(())
        });
        tokio::select! {
            biased;
            () = state_change => {}
            Ok(()) = suspected_groups.changed() => {}
            Ok(()) = reports.changed() => {}
            Ok(()) = delays.changed() => {}
            () = sleep(IDLE_REPORT_INTERVAL) => {}
        }
    }
}

/// A planned change of the spare waits until the uploads of one epoch have ended, and precedes the
/// sessions of the next. If the epochs are too short for that, it follows a new entry.
fn compute_position(
    timing: &Timing,
    next_epoch: Epoch,
    unix_millis: u64,
    has_new_entry: bool,
) -> EpochPosition {
    let current_epoch = timing.get_epoch_at(unix_millis).max(next_epoch);
    let lead_millis = (SESSION_LEAD_TIME + PROBE_TIMEOUT).as_millis() as u64;
    let start_millis = timing.get_start_millis(current_epoch) + timing.seal_deadline_ms;
    let end_millis = timing.get_close_millis(current_epoch).saturating_sub(lead_millis);
    let is_too_short = end_millis <= start_millis + IDLE_REPORT_INTERVAL.as_millis() as u64;
    let have_uploads_ended = current_epoch == next_epoch || unix_millis >= start_millis;
    let is_between_epochs =
        (have_uploads_ended && unix_millis < end_millis) || (is_too_short && has_new_entry);
    EpochPosition { next_epoch, current_epoch, is_between_epochs }
}

fn log_changes(previous: &LivenessView, current: &LivenessView) {
    for group in GroupSet::FOUR {
        match [previous, current].map(|view| view.silent_groups.contains(&group)) {
            [false, true] => tracing::warn!("group {group} does not answer two other groups"),
            [true, false] => tracing::info!("group {group} is no longer reported as silent"),
            _ => {}
        }
    }
    if let Some(spare) = current.get_latest_spare()
        && previous.get_latest_spare() != Some(spare)
    {
        tracing::info!("group {spare} is now the spare");
    }
}
