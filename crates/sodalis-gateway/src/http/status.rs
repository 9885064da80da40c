//! `/v1/status`: everything that the dashboard shows, apart from sources. It needs no peer.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_blocklist::BlocklistSummary;
use sodalis_collector::intake::IntakeStatus;
use sodalis_protocol::{Epoch, Name, PerGroup};
use sodalis_sketch::Activity;

use crate::Frontend;
use crate::blocklist::{BlocklistImpact, OutputHealth};
use crate::frontend::{EpochStatistics, OwnSource};
use crate::groups::GroupHealth;

#[derive(Serialize)]
pub struct GatewayStatus {
    member: Name,
    /// Consortium time.
    time: Timestamp,
    epoch_seconds: u64,
    /// The members in the current configuration.
    members: Vec<Name>,
    groups: PerGroup<GroupHealth>,
    epochs: Vec<EpochStatistics>,
    /// Of the last of `epochs`.
    activity: Activity,
    alarm_epochs: Vec<Epoch>,
    own_sources: Vec<OwnSource>,
    blocklist: Option<BlocklistSummary>,
    blocklist_impact: BlocklistImpact,
    blocklist_outputs: Vec<OutputHealth>,
    intake: IntakeStatus,
    detection_warnings: Vec<String>,
}

pub async fn get_status(State(frontend): State<Arc<Frontend>>) -> Json<GatewayStatus> {
    let gateway = &frontend.gateway;
    let consortium = gateway.get_consortium();
    let configuration = consortium.get_configuration(gateway.get_current_epoch());
    let epochs: Vec<_> = frontend.timeline.lock().iter().cloned().collect();
    let intake = frontend.intake.get_status();
    Json(GatewayStatus {
        member: gateway.member.clone(),
        time: gateway.get_time(),
        epoch_seconds: configuration.timing.epoch_seconds,
        members: configuration.members.keys().cloned().collect(),
        groups: gateway.group_health.lock().clone(),
        activity: epochs.last().map(|newest| newest.activity.clone()).unwrap_or_default(),
        epochs,
        alarm_epochs: gateway.alarms.lock().keys().copied().collect(),
        own_sources: frontend.own_sources.lock().values().cloned().collect(),
        blocklist: frontend.blocklist.get_blocklist().map(|list| list.summary.clone()),
        blocklist_impact: frontend.blocklist.compute_impact(),
        blocklist_outputs: frontend.blocklist.list_output_health(),
        detection_warnings: intake.evidence.warnings.iter().map(ToString::to_string).collect(),
        intake,
    })
}
