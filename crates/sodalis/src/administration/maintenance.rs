//! Announces a group's maintenance, so that the other three groups evaluate before it stops.

use std::time::Duration;

use anyhow::{Context, ensure};
use sodalis_aggregator::SetMaintenance;
use sodalis_protocol::{GroupId, GroupSet};
use tokio::time::{sleep, timeout};

use super::connection::Connection;
use super::group_survey::GroupSurvey;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once stopping `group` would delay no result.
pub async fn start_maintenance(connection: &Connection, group: GroupId) -> anyhow::Result<()> {
    let consortium = &*connection.consortium;
    ensure!(
        connection.get_current_groups() == GroupSet::FOUR,
        "a consortium of three groups has no spare; maintain one node at a time"
    );
    let survey = GroupSurvey::query_groups(connection).await;
    let others = connection.get_current_groups().without(group);
    survey.check_availability(others, consortium, &format!("results need group {group}"))?;
    connection.call_group(group, &SetMaintenance(true)).await?;
    let timing = consortium.get_latest().timing;
    let duration = Duration::from_millis(2 * (timing.get_epoch_millis() + timing.vote_deadline_ms));
    timeout(duration, wait_until_spare(connection, group)).await.with_context(|| {
        format!("the maintenance is announced, but group {group} is not the spare; keep it running")
    })?;
    // The ledger may have recorded the removal of a group meanwhile, and the group then refuses this.
    connection.call_group(group, &SetMaintenance(true)).await?;
    println!("group {group} is the spare, and its nodes may be stopped");
    Ok(())
}

/// Waits until `group` is the spare, and the epochs that closed before that are final.
async fn wait_until_spare(connection: &Connection, group: GroupId) {
    let consortium = &*connection.consortium;
    let mut first_spare_epoch = None;
    loop {
        let survey = GroupSurvey::query_groups(connection).await;
        if survey.find_spare(consortium) != Some(group) {
            first_spare_epoch = None;
        } else if let (_, Ok((_, own))) = &survey.answers[group.get_index()] {
            let current_epoch = consortium.get_epoch_at(own.unix_millis);
            if own.head.next_epoch >= *first_spare_epoch.get_or_insert(current_epoch) {
                return;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
