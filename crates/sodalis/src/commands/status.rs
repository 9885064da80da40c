//! `sodalis status`.

use std::collections::BTreeMap;

use anyhow::ensure;
use futures::future::join_all;
use sodalis_aggregator::ListDegradedPaths;
use sodalis_ledger::fetch_entries;
use sodalis_net::timeouts::DIAGNOSTICS_TIMEOUT;
use sodalis_net::{Client, Peer};
use sodalis_protocol::epoch::GetTimeline;
use sodalis_protocol::ledger::{Entry, Status};
use sodalis_protocol::member_api::GroupStatus;
use sodalis_protocol::{Consortium, Epoch, Gap, GroupId, Name, Party};

use crate::administration::connection::{CALL_TIMEOUT, Connection, ConnectionArguments};
use crate::administration::group_survey::GroupSurvey;
use crate::administration::pool::print_pending_versions;

pub type Arguments = ConnectionArguments;

/// Exits with an error unless three groups have a leader and no overdue epoch, and the last final
/// epoch is published.
#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut connection = Connection::open_with_config(&arguments.find_config_path()?)?;
    connection.fetch_versions().await?;
    let Connection { consortium, client, .. } = &connection;
    let survey = GroupSurvey::query_groups(&connection).await;
    for (group, answer) in &survey.answers {
        match answer {
            Ok((_, status)) => {
                print_group(*group, status, consortium);
                print_timeline(client, *group, status).await;
            }
            Err(error) => println!("group {group}: unreachable: {error}"),
        }
    }
    if let Some(spare) = survey.find_spare(consortium) {
        println!("the spare is group {spare}");
    }
    let healthy_groups = survey.list_healthy_groups(consortium);
    let mut is_healthy = healthy_groups.len() >= consortium.get_latest().get_quorums().certificate;
    print_pending_versions(&connection).await;
    let live_nodes = survey.list_statuses().flat_map(|(peer, status)| {
        let create_peer = |address: &String| Peer { address: address.clone(), ..peer.clone() };
        status.roster.list_live_nodes().map(move |node| (create_peer(&node.address), &node.name))
    });
    print_links(client, &live_nodes.collect()).await;
    if let Some((peer, status)) =
        survey.list_statuses().max_by_key(|(_, status)| status.head.next_epoch)
    {
        // The answering node may store the newest entry a moment after it reports it.
        let first_epoch = Epoch(status.head.next_epoch.0.saturating_sub(2));
        match fetch_entries(client, peer, first_epoch, CALL_TIMEOUT).await?.last() {
            Some(entry) => {
                print_entry(entry, consortium)?;
                is_healthy &= entry.outcome.get_status() == Status::Published;
            }
            None if status.head == consortium.get_genesis() => println!("no epoch is final yet"),
            None => {
                println!("{} has not stored the newest entry yet", peer.address);
                is_healthy = false;
            }
        }
    }
    ensure!(is_healthy, "the consortium is not healthy");
    for group in
        connection.get_current_groups().into_iter().filter(|it| !healthy_groups.contains(it))
    {
        println!("warning: group {group} is not healthy, so results stop if another group fails");
    }
    Ok(())
}

fn print_group(group: GroupId, status: &GroupStatus, consortium: &Consortium) {
    let next_epoch = status.head.next_epoch;
    let epoch_lag = consortium.get_epoch_at(status.unix_millis).0.saturating_sub(next_epoch.0);
    let nodes = &status.roster.nodes;
    let down_nodes = nodes.iter().filter(|node| !node.is_live()).map(|node| &node.name);
    println!(
        "group {group}: leader {}, {} of {} nodes live (down: {}), epoch lag {epoch_lag}, configuration version {}",
        join_names(status.leader.iter()),
        status.roster.list_live_nodes().count(),
        nodes.len(),
        join_names(down_nodes),
        status.configuration_version,
    );
    for node in status.roster.list_live_nodes() {
        if let Some(resource) = node.slow_resource {
            println!("  node {} is slow ({resource}), and has no shards", node.name);
        }
    }
    for suspected in status.liveness.suspected_groups {
        println!("  it gets no answer from group {suspected}");
    }
    if status.liveness.is_in_maintenance {
        println!("  it is in maintenance");
    }
    if status.is_fenced {
        println!("  it has just started, and does not yet accept submissions");
    }
}

/// Prints nothing if the group has no leader, or a new one.
async fn print_timeline(client: &Client, group: GroupId, status: &GroupStatus) -> Option<()> {
    let address = status.roster.find_node(status.leader.as_ref()?)?.address.clone();
    let leader = Peer { party: Party::Group(group), address };
    let timeline = client.call_rpc(&leader, &GetTimeline, DIAGNOSTICS_TIMEOUT).await.ok()??;
    let total_millis = timeline.stage_millis.values().copied().fold(0, u64::saturating_add);
    let (stage, millis) = timeline.stage_millis.iter().max_by_key(|(_, millis)| **millis)?;
    println!("  its last epoch took {total_millis} ms, and waited {millis} ms for {stage}");
    for (label, names) in
        [("missed its seal", timeline.missed_members), ("repeatedly", timeline.stragglers)]
    {
        if !names.is_empty() {
            println!("  {label}: {}", join_names(names.iter()));
        }
    }
    Some(())
}

/// Prints the degraded links between `live_nodes`.
async fn print_links(client: &Client, live_nodes: &BTreeMap<Peer, &Name>) {
    let calls = live_nodes
        .keys()
        .map(|peer| client.call_rpc(peer, &ListDegradedPaths, DIAGNOSTICS_TIMEOUT));
    for (name, paths) in live_nodes.values().zip(join_all(calls).await) {
        let mut targets = BTreeMap::<_, Vec<_>>::new();
        for path in paths.unwrap_or_default() {
            if let Some(target) = live_nodes.get(&path.peer) {
                targets.entry(path.get_state()).or_default().push(*target);
            }
        }
        for (state, names) in targets {
            println!("link from {name} to {}: {state}", join_names(names.into_iter()));
        }
    }
}

fn print_entry(entry: &Entry, consortium: &Consortium) -> anyhow::Result<()> {
    entry.verify_signatures(consortium)?;
    print!("epoch {}: {}", entry.epoch, entry.outcome.get_status());
    if let Some(reason) = entry.get_failure_reason() {
        print!(" ({reason})");
    }
    if let Some(manifest) = entry.outcome.get_manifest() {
        let members = consortium.get_configuration(entry.epoch).members.keys();
        let (contributor_count, member_count) = (manifest.contributors.len(), members.len());
        let late_members = members.filter(|name| !manifest.contributors.contains_key(name));
        print!(
            ", {contributor_count} of {member_count} members (late: {})",
            join_names(late_members)
        );
        for (gap, description) in [
            (Gap::Epoch, "partial, because a collector was down or the gateway restarted"),
            (Gap::Window, "gap in the scan window, after an earlier start or outage"),
        ] {
            let members = manifest.list_members_with_gap(gap);
            if !members.is_empty() {
                print!("\n  {description}: {}", join_names(members.iter()));
            }
        }
    }
    println!();
    Ok(())
}

fn join_names<'a>(names: impl Iterator<Item = &'a Name>) -> String {
    let names: Vec<_> = names.map(Name::as_str).collect();
    if names.is_empty() { "none".to_owned() } else { names.join(" ") }
}
