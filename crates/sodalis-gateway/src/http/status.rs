//! `/v1/status`: everything that the dashboard shows, apart from sources. It needs no peer.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_blocklist::{BlocklistSummary, list_member_bands};
use sodalis_history::{EventId, ListValue};
use sodalis_intake::IntakeStatus;
use sodalis_ledger::RetentionStatus;
use sodalis_protocol::{Epoch, Name, PerGroup};
use sodalis_sketch::Activity;

use crate::blocklist::{BlocklistImpact, OutputHealth};
use crate::groups::GroupHealth;
use crate::health::Problem;
use crate::views::{EpochStatistics, OwnFloodSummary, OwnSource, WebhookHealth};
use crate::{MaterializedViews, ReloadStatus};

#[derive(Serialize)]
pub struct GatewayStatus {
    member: Name,
    /// Consortium time.
    time: Timestamp,
    epoch_seconds: u64,
    /// The members in the current configuration.
    members: Vec<Name>,
    min_contributors: usize,
    /// The values that a source's `min_members` can have.
    member_bands: Vec<usize>,
    groups: PerGroup<GroupHealth>,
    problems: Vec<Problem>,
    epochs: Vec<EpochStatistics>,
    /// Of the last of `epochs`.
    activity: Activity,
    alarm_epochs: Vec<Epoch>,
    own_floods: OwnFloodSummary,
    own_source_count: usize,
    own_sources: Vec<OwnSource>,
    last_event_id: EventId,
    blocklist: Option<BlocklistSummary>,
    blocklist_impact: BlocklistImpact,
    blocklist_outputs: Vec<OutputHealth>,
    blocklist_value: ListValue,
    blocklist_warning: Option<String>,
    /// Whether `enrichment.databases` is set, and the names in `enrichment.tags`.
    has_databases: bool,
    tags: Vec<String>,
    webhooks: Vec<WebhookHealth>,
    retention: RetentionStatus,
    history_errors: Vec<String>,
    reload: Option<ReloadStatus>,
    intake: IntakeStatus,
    detection_warnings: Vec<String>,
}

pub async fn get_status(State(views): State<Arc<MaterializedViews>>) -> Json<GatewayStatus> {
    let gateway = &views.gateway;
    let consortium = gateway.get_consortium();
    let configuration = consortium.get_configuration(gateway.get_current_epoch());
    let epochs = views.timeline.list_epochs();
    let policy = views.blocklist.get_policy();
    let groups = gateway.get_group_health();
    let intake = views.intake.get_status();
    Json(GatewayStatus {
        member: gateway.member.clone(),
        time: gateway.get_time(),
        epoch_seconds: configuration.timing.epoch_seconds,
        members: configuration.members.keys().cloned().collect(),
        min_contributors: configuration.min_contributors,
        member_bands: list_member_bands(configuration),
        groups,
        activity: epochs.last().map(|newest| newest.activity.clone()).unwrap_or_default(),
        epochs,
        problems: gateway.list_problems(&views.intake),
        alarm_epochs: gateway.alarms.lock().keys().copied().collect(),
        own_floods: views.own_floods.summarize_floods(),
        own_source_count: views.own_sources.count_recent(),
        own_sources: views.own_sources.list_recent(),
        last_event_id: views.events.get_last_id(),
        blocklist: views.blocklist.get_blocklist().map(|list| list.summary.clone()),
        blocklist_impact: views.blocklist.compute_impact(),
        blocklist_outputs: views.blocklist.list_output_health(),
        blocklist_value: *views.value_meter.value.lock(),
        blocklist_warning: (policy.settings.check_member_bands(configuration))
            .unwrap_or_else(|error| Some(error.to_string())),
        has_databases: policy.enrichment.settings.has_databases(),
        tags: policy.enrichment.settings.list_tags(),
        webhooks: views.receivers.list_health(),
        retention: gateway.get_ledger().get_retention_status(),
        reload: views.reloader.get_status(),
        history_errors: views.storage_errors.lock().values().cloned().collect(),
        detection_warnings: intake.evidence.warnings.iter().map(ToString::to_string).collect(),
        intake,
    })
}
