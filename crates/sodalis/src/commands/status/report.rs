//! Collects what `sodalis status` shows. These types are its JSON output.

use std::collections::BTreeMap;

use anyhow::Context;
use futures::future::join_all;
use serde::Serialize;
use sodalis_aggregator::ListDegradedPaths;
use sodalis_ledger::fetch_entries;
use sodalis_net::timeouts::DIAGNOSTICS_TIMEOUT;
use sodalis_net::{Client, Peer};
use sodalis_protocol::epoch::GetTimeline;
use sodalis_protocol::ledger::{AbortReason, Status};
use sodalis_protocol::member_api::GroupStatus;
use sodalis_protocol::{Epoch, Gap, GroupId, GroupSet, Name, Party};

use crate::administration::connection::{CALL_TIMEOUT, Connection};
use crate::administration::group_survey::GroupSurvey;
use crate::administration::pool::fetch_proposals;
use crate::administration::progress::{PendingVersion, ProposalProgress};
use crate::administration::releases::ReleaseSurvey;

#[derive(Serialize)]
pub struct StatusReport {
    pub is_healthy: bool,
    pub groups: BTreeMap<GroupId, GroupEntry>,
    pub spare: Option<GroupId>,
    /// Of the version that is in effect.
    pub feature_level: u32,
    pub releases: ReleaseSurvey,
    pub pending_versions: Vec<PendingVersion>,
    pub proposals: Vec<ProposalProgress>,
    pub degraded_links: Vec<DegradedLinks>,
    /// Absent before the first entry, and if there is a `last_epoch_error`.
    pub last_epoch: Option<EpochReport>,
    pub last_epoch_error: Option<String>,
}

#[derive(Serialize)]
pub struct GroupEntry {
    pub is_healthy: bool,
    /// Why the group has given no `report`.
    pub error: Option<String>,
    #[serde(flatten)]
    pub report: Option<GroupReport>,
}

#[derive(Serialize)]
pub struct GroupReport {
    pub leader: Option<Name>,
    pub live_nodes: Vec<Name>,
    pub down_nodes: Vec<Name>,
    /// The resource of each demoted node.
    pub slow_nodes: BTreeMap<Name, String>,
    pub epoch_lag: u64,
    pub configuration_version: u32,
    pub suspected_groups: GroupSet,
    pub is_in_maintenance: bool,
    pub is_fenced: bool,
    /// Absent if the group has no leader, or a new one.
    pub timeline: Option<TimelineReport>,
}

#[derive(Serialize)]
pub struct TimelineReport {
    pub total_ms: u64,
    pub longest_stage: String,
    pub longest_stage_ms: u64,
    pub missed_members: Vec<Name>,
    pub stragglers: Vec<Name>,
}

#[derive(Serialize)]
pub struct DegradedLinks {
    pub from: Name,
    pub to: Vec<Name>,
    pub state: &'static str,
}

#[derive(Serialize)]
pub struct EpochReport {
    pub epoch: Epoch,
    pub status: Status,
    pub reason: Option<AbortReason>,
    /// Absent for a failed epoch.
    #[serde(flatten)]
    pub members: Option<MemberReport>,
}

#[derive(Serialize)]
pub struct MemberReport {
    pub contributors: Vec<Name>,
    pub late_members: Vec<Name>,
    pub partial_contributors: Vec<Name>,
    pub window_gap_contributors: Vec<Name>,
}

impl StatusReport {
    pub async fn query_groups(connection: &Connection) -> Self {
        let consortium = &connection.consortium;
        let survey = GroupSurvey::query_groups(connection).await;
        let healthy_groups = survey.list_healthy_groups(consortium);
        let groups = join_all(survey.answers.iter().map(async |(group, answer)| {
            let (report, error) = match answer {
                Ok((_, status)) => (Some(describe_group(connection, *group, status).await), None),
                Err(error) => (None, Some(error.to_string())),
            };
            (*group, GroupEntry { is_healthy: healthy_groups.contains(group), error, report })
        }));
        let proposals = async {
            let proposals = fetch_proposals(connection).await;
            join_all(proposals.iter().map(|it| ProposalProgress::query_groups(connection, it)))
                .await
        };
        let (groups, releases, pending_versions, proposals, degraded_links, last_epoch) = tokio::join!(
            groups,
            ReleaseSurvey::query_nodes(connection, &survey),
            PendingVersion::list_all(connection),
            proposals,
            list_degraded_links(&connection.client, &survey),
            fetch_last_epoch(connection, &survey),
        );
        let is_published = |epoch: &EpochReport| epoch.status == Status::Published;
        let current_epoch = consortium.get_epoch_at(sodalis_host::get_unix_millis());
        Self {
            is_healthy: healthy_groups.len() >= consortium.get_latest().get_quorums().certificate
                && last_epoch.as_ref().is_ok_and(|epoch| epoch.as_ref().is_none_or(is_published)),
            groups: groups.into_iter().collect(),
            spare: survey.find_spare(consortium),
            feature_level: consortium.get_configuration(current_epoch).feature_level,
            releases,
            pending_versions,
            proposals,
            degraded_links,
            last_epoch_error: last_epoch.as_ref().err().map(|error| format!("{error:#}")),
            last_epoch: last_epoch.unwrap_or_default(),
        }
    }
}

async fn describe_group(
    connection: &Connection,
    group: GroupId,
    status: &GroupStatus,
) -> GroupReport {
    let list_nodes = |is_live| {
        let nodes = status.roster.nodes.iter().filter(|node| node.is_live() == is_live);
        nodes.map(|node| node.name.clone()).collect()
    };
    let slow_nodes = (status.roster.list_live_nodes())
        .filter_map(|node| Some((node.name.clone(), node.slow_resource?.to_string())));
    let current_epoch = connection.consortium.get_epoch_at(status.unix_millis);
    GroupReport {
        leader: status.leader.clone(),
        live_nodes: list_nodes(true),
        down_nodes: list_nodes(false),
        slow_nodes: slow_nodes.collect(),
        epoch_lag: current_epoch.0.saturating_sub(status.head.next_epoch.0),
        configuration_version: status.configuration_version,
        suspected_groups: status.liveness.suspected_groups,
        is_in_maintenance: status.liveness.is_in_maintenance,
        is_fenced: status.is_fenced,
        timeline: fetch_timeline(&connection.client, group, status).await,
    }
}

async fn fetch_timeline(
    client: &Client,
    group: GroupId,
    status: &GroupStatus,
) -> Option<TimelineReport> {
    let address = status.roster.find_node(status.leader.as_ref()?)?.address.clone();
    let leader = Peer { party: Party::Group(group), address };
    let timeline = client.call_rpc(&leader, &GetTimeline, DIAGNOSTICS_TIMEOUT).await.ok()??;
    let (stage, millis) = timeline.stage_millis.iter().max_by_key(|(_, millis)| **millis)?;
    Some(TimelineReport {
        total_ms: timeline.stage_millis.values().copied().fold(0, u64::saturating_add),
        longest_stage: stage.to_string(),
        longest_stage_ms: *millis,
        missed_members: timeline.missed_members,
        stragglers: timeline.stragglers,
    })
}

/// Returns the degraded links between live nodes.
async fn list_degraded_links(client: &Client, survey: &GroupSurvey) -> Vec<DegradedLinks> {
    let live_nodes = BTreeMap::from_iter(survey.list_statuses().flat_map(|(peer, status)| {
        let create_peer = |address: &String| Peer { address: address.clone(), ..peer.clone() };
        status.roster.list_live_nodes().map(move |node| (create_peer(&node.address), &node.name))
    }));
    let calls = live_nodes
        .keys()
        .map(|peer| client.call_rpc(peer, &ListDegradedPaths, DIAGNOSTICS_TIMEOUT));
    let mut links = Vec::new();
    for (&name, paths) in live_nodes.values().zip(join_all(calls).await) {
        let mut targets = BTreeMap::<_, Vec<_>>::new();
        for path in paths.unwrap_or_default() {
            if let Some(&target) = live_nodes.get(&path.peer) {
                targets.entry(path.get_state()).or_default().push(target.clone());
            }
        }
        let create_links = |(state, to)| DegradedLinks { from: name.clone(), to, state };
        links.extend(targets.into_iter().map(create_links));
    }
    links
}

async fn fetch_last_epoch(
    Connection { consortium, client, .. }: &Connection,
    survey: &GroupSurvey,
) -> anyhow::Result<Option<EpochReport>> {
    let newest = survey.list_statuses().max_by_key(|(_, status)| status.head.next_epoch);
    let (peer, status) = newest.context("no group has answered")?;
    // The answering node may store the newest entry a moment after it reports it.
    let first_epoch = Epoch(status.head.next_epoch.0.saturating_sub(2));
    let entry = match fetch_entries(client, peer, first_epoch, CALL_TIMEOUT).await?.pop() {
        None if status.head == consortium.get_genesis() => return Ok(None),
        entry => entry
            .with_context(|| format!("{} has not stored the newest entry yet", peer.address))?,
    };
    entry.verify_signatures(consortium)?;
    let members = entry.outcome.get_manifest().map(|manifest| {
        let members = consortium.get_configuration(entry.epoch).members.keys().cloned();
        MemberReport {
            contributors: manifest.contributors.keys().cloned().collect(),
            late_members: members
                .filter(|name| !manifest.contributors.contains_key(name))
                .collect(),
            partial_contributors: manifest.list_members_with_gap(Gap::Epoch),
            window_gap_contributors: manifest.list_members_with_gap(Gap::Window),
        }
    });
    let (status, reason) = (entry.outcome.get_status(), entry.get_failure_reason());
    Ok(Some(EpochReport { epoch: entry.epoch, status, reason, members }))
}
