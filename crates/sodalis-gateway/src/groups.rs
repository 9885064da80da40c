//! Polls each group for its time and live nodes, and announces the member when a group asks.

use std::convert::Infallible;
use std::time::Duration;

use serde::Serialize;
use sodalis_net::time::{ClockAccuracy, LocalTime, MAX_TIME_ERROR_MILLIS, TimeReport};
use sodalis_net::timeouts::{MAX_OVERLOAD_ALLOWANCE, compute_load_allowance};
use sodalis_net::{CallError, Peer};
use sodalis_protocol::liveness::{GroupReport, Turn, find_second_highest, find_silent_groups};
use sodalis_protocol::member_api::{Announce, GetGroupStatus};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party, PerGroup};
use sodalis_submitter::list_current_peers;
use tokio::time::sleep;

use super::Gateway;

pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies while a closed epoch lacks its entry, or this gateway is not in contact.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_POLLS_PER_EPOCH: u32 = 5;
/// The position in the epoch of the poll that learns whether to announce the member. A group may
/// ask for that as late as the middle.
const ANNOUNCEMENT_PERCENT: u64 = 60;
/// The position of the poll that gets the roster for the upload.
const ROSTER_PERCENT: u64 = 90;
/// Bounds the age of the clock samples and of the health status, with long epochs too.
const MAX_IDLE_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The gateway's view of one group.
#[derive(Clone, Debug, Default, Serialize)]
pub struct GroupHealth {
    /// Whether one of the group's nodes answered in the last round of polls.
    pub is_reachable: bool,
    /// Whether two other groups report that this one does not answer them.
    pub is_silent: bool,
    /// Whether the group evaluates only if one of the other three fails.
    pub is_spare: bool,
    pub is_in_maintenance: bool,
    /// Whether the node that answered knows a leader, for which a group needs most of its voters.
    pub has_leader: bool,
    pub node_count: usize,
    pub live_node_count: usize,
    /// The newest configuration version that the group knows.
    pub configuration_version: u32,
    /// Why the last poll failed. It may quote a peer.
    pub error: Option<String>,
    /// What the group last reported about itself and the others.
    #[serde(skip)]
    pub report: GroupReport,
    /// The first epoch without an entry, as the group last reported it.
    #[serde(skip)]
    pub next_epoch: Epoch,
}

impl Gateway {
    /// Returns the health of the groups of the current epoch.
    pub(super) fn get_group_health(&self) -> PerGroup<GroupHealth> {
        let groups = self.get_consortium().get_configuration(self.get_current_epoch()).get_groups();
        let health = self.group_health.lock();
        PerGroup::from_fn(groups, |group| health[group].clone())
    }

    /// Returns the groups of the epochs that are not final.
    pub(super) fn list_groups(&self) -> GroupSet {
        self.get_consortium().list_groups_from(self.ledger.get_head().next_epoch)
    }

    /// Polls `group` while an epoch that is not final has it.
    pub(super) async fn follow_group(&self, group: GroupId) -> Infallible {
        let mut histories = self.consortium.clone();
        loop {
            let consortium = histories.borrow_and_update().clone();
            let next_version =
                consortium.list_versions_from(self.ledger.get_head().next_epoch).nth(1);
            let last_epoch = next_version.and_then(|it| it.first_epoch.get_previous());
            let is_listed = self.list_groups().contains(&group);
            if !is_listed {
                self.forget_group(group);
            }
            tokio::select! {
                biased;
                Ok(()) = histories.changed() => {}
                () = self.ledger.wait_for_epoch(last_epoch.unwrap_or(Epoch(u64::MAX))) => {}
                never = self.poll_group(group), if is_listed => return never,
            }
        }
    }

    fn forget_group(&self, group: GroupId) {
        self.group_health.lock()[group] = GroupHealth::default();
        self.peers.send_if_modified(|peers| {
            peers.extract_if(.., |it| it.party == Party::Group(group)).count() > 0
        });
        self.client.set_group_nodes(group, []);
        self.client.set_overload_allowance(group, Duration::ZERO);
        self.metrics.remove_group(group);
    }

    async fn poll_group(&self, group: GroupId) -> Infallible {
        sodalis_ledger::register_group_nodes(
            &self.client,
            &self.get_consortium(),
            self.get_current_epoch(),
            group,
            &Default::default(),
            None,
        );
        self.metrics.set_group_reachable(group, self.group_health.lock()[group].is_reachable);
        let mut node_index = self.host.generate_public_random() as usize;
        let (mut failure_count, mut was_imprecise) = (0, false);
        loop {
            let consortium = self.get_consortium();
            let epoch_length = Duration::from_secs(consortium.get_latest().timing.epoch_seconds);
            let poll_interval = MAX_POLL_INTERVAL.min(epoch_length / MIN_POLLS_PER_EPOCH);
            let mut candidates = self.peers.borrow().clone();
            if failure_count > 0 {
                // Every node of the last roster may have been replaced.
                candidates.extend(list_current_peers(&consortium, self.get_current_epoch()));
                candidates.sort();
                candidates.dedup();
            }
            candidates.retain(|peer| peer.party == Party::Group(group));
            let request_millis = self.clock.get_unix_millis();
            let result = match node_index.checked_rem(candidates.len()) {
                Some(index) => {
                    // A group that is too overloaded to answer in time cannot report that.
                    let is_unreachable = failure_count >= candidates.len();
                    let allowance = match is_unreachable && failure_count.is_multiple_of(2) {
                        true => MAX_OVERLOAD_ALLOWANCE,
                        false => self.client.get_overload_allowance(group),
                    };
                    self.query_node(group, &candidates[index], allowance).await
                }
                None => Err(CallError::from_unavailability("the group has no known node")),
            };
            let Err(error) = result else {
                failure_count = 0;
                // A slow node must not make the time uncertain. Its first response includes a handshake.
                let is_imprecise =
                    self.clock.get_estimator().find_report(group).is_none_or(|(bounds, _)| {
                        let [min, max] = bounds.get_millis_range();
                        max - min > MAX_TIME_ERROR_MILLIS
                    });
                node_index = node_index.wrapping_add(usize::from(is_imprecise && was_imprecise));
                was_imprecise = is_imprecise && !was_imprecise;
                let poll_interval = poll_interval + self.client.get_overload_allowance(group);
                self.wait_for_next_poll(request_millis, poll_interval).await;
                continue;
            };
            (node_index, failure_count) = (node_index.wrapping_add(1), failure_count + 1);
            let has_tried_all = failure_count >= candidates.len();
            self.record_failure(group, &error, has_tried_all);
            self.apply_group_reports();
            // Decoding an invalid response may have been expensive, and a group could repeat it.
            let is_urgent = !has_tried_all && !matches!(error, CallError::Invalid(_));
            sleep(if is_urgent { MIN_RETRY_DELAY } else { poll_interval / 4 }).await;
        }
    }

    /// Between epochs, polls only for an announcement, for the upload's roster, and at the close.
    async fn wait_for_next_poll(&self, last_request_millis: u64, poll_interval: Duration) {
        let timeout = sleep(MAX_IDLE_POLL_INTERVAL);
        let timing = self.get_consortium().get_latest().timing;
        // A poll that was under way at the close does not replace the one that the upload awaits.
        let last_millis = last_request_millis.min(self.clock.get_unix_millis());
        let epoch = timing.get_epoch_at(last_millis);
        let poll_millis = [ANNOUNCEMENT_PERCENT, ROSTER_PERCENT]
            .into_iter()
            .map(|percent| {
                timing.get_start_millis(epoch) + timing.get_epoch_millis() * percent / 100
            })
            .find(|&poll_millis| last_millis < poll_millis)
            .unwrap_or(timing.get_close_millis(epoch));
        let idle_wait = async {
            // The nodes of a large consortium would spend the evaluation on these polls.
            sleep(poll_interval + self.compute_load_allowance()).await;
            let reading = self.clock.take_reading(self.host.get_unix_millis());
            let is_accurate = reading.accuracy == ClockAccuracy::Accurate;
            if is_accurate && self.ledger.get_head().next_epoch == epoch {
                timeout.await;
            }
        };
        tokio::select! {
            biased;
            () = self.clock.sleep_until(poll_millis) => {}
            () = idle_wait => {}
        }
    }

    fn compute_load_allowance(&self) -> Duration {
        compute_load_allowance(self.get_consortium().get_max_member_count(self.get_current_epoch()))
    }

    async fn query_node(
        &self,
        group: GroupId,
        peer: &Peer,
        overload_allowance: Duration,
    ) -> Result<(), CallError> {
        let sent_at = LocalTime::new(self.host.get_unix_millis());
        // After a timeout, every gateway would connect to the next node and then upload to the spare.
        let timeout = STATUS_TIMEOUT + self.compute_load_allowance() + overload_allowance;
        let status = self.client.call_rpc(peer, &GetGroupStatus, timeout).await?;
        if !status.roster.is_well_formed() {
            return Err(CallError::from_invalid_request("the roster is malformed"));
        }
        self.client
            .set_overload_allowance(group, Duration::from_millis(status.overload_allowance_millis));
        self.first_reported_heads.lock()[group].get_or_insert(status.head.next_epoch);
        self.group_health.lock()[group].next_epoch = status.head.next_epoch;
        let (source, millis_range) = (peer.party.clone(), status.get_millis_range());
        self.add_time_report(TimeReport { source, millis_range, sent_at });
        sodalis_ledger::register_group_nodes(
            &self.client,
            &self.get_consortium(),
            self.get_current_epoch(),
            group,
            &status.roster,
            None,
        );
        let party = Party::Group(group);
        let live_peers: Vec<_> = (status.roster.nodes.iter().filter(|node| node.is_usable()))
            .map(|node| Peer { party: party.clone(), address: node.address.clone() })
            .collect();
        let health = GroupHealth {
            is_reachable: true,
            is_in_maintenance: status.liveness.is_in_maintenance,
            has_leader: status.leader.is_some(),
            node_count: status.roster.nodes.len(),
            live_node_count: live_peers.len(),
            configuration_version: status.configuration_version,
            report: status.liveness,
            next_epoch: status.head.next_epoch,
            ..GroupHealth::default()
        };
        if !std::mem::replace(&mut self.group_health.lock()[group], health).is_reachable {
            tracing::info!("{party} is reachable");
        }
        self.metrics.set_group_reachable(group, true);
        self.apply_group_reports();
        self.uploader.set_roster(group, status.roster.clone().into());
        self.peers.send_if_modified(|peers| {
            let known_peers = peers.iter().filter(|peer| peer.party == party);
            let has_changed = !live_peers.is_empty() && known_peers.ne(&live_peers);
            if has_changed {
                peers.retain(|peer| peer.party != party);
                peers.extend(live_peers);
            }
            has_changed
        });
        if let Some(epoch) = status.epoch_to_announce {
            self.client.call_rpc(peer, &Announce { epoch }, timeout).await?;
        }
        Ok(())
    }

    fn add_time_report(&self, report: TimeReport) {
        let ledger = self.get_consortium().find_ledger_time(self.get_first_undecided_epoch());
        let wall_millis = self.host.get_unix_millis();
        self.clock.add_report(report, wall_millis, ledger);
        self.ledger.bound_trust_clock(&self.client, &self.get_consortium());
        let estimator = self.clock.get_estimator();
        self.client.update_trust_clock(&estimator);
        *self.has_ledger_confirmed_time.lock() |= estimator.is_synchronized()
            && ledger.is_none_or(|it| {
                estimator.get_unix_millis().abs_diff(it.next_close_millis) <= it.max_step_millis
            });
        let skew_millis = wall_millis as f64 - estimator.compute_median(wall_millis) as f64;
        self.metrics.clock_skew_seconds.set(skew_millis / 1000.0);
    }

    /// Returns the first epoch that neither this gateway's ledger nor two groups show to be final.
    pub(super) fn get_first_undecided_epoch(&self) -> Epoch {
        let reported =
            find_second_highest(self.group_health.lock().iter_values().map(|it| it.next_epoch));
        reported.unwrap_or_default().max(self.ledger.get_head().next_epoch)
    }

    /// Derives the silent groups and the spare from the reports of the reachable groups.
    fn apply_group_reports(&self) {
        let groups = self.list_groups();
        let has_spare =
            self.get_consortium().get_configuration(self.get_current_epoch()).get_groups()
                == GroupSet::FOUR;
        let mut health = self.group_health.lock();
        let reports = health.iter_values().filter(|it| it.is_reachable).map(|it| &it.report);
        let silent_groups = find_silent_groups(reports.clone(), groups);
        let spare = Turn::adopt_turns(reports.map(|report| report.turn)).get_spare(groups);
        for group in groups {
            health[group].is_silent = silent_groups.contains(&group);
            health[group].is_spare = has_spare && spare == Some(group);
            self.uploader
                .set_reachable(group, health[group].is_reachable && !health[group].is_silent);
        }
        self.uploader.set_spare(spare);
    }

    fn record_failure(&self, group: GroupId, error: &CallError, has_tried_all: bool) {
        let health = &mut self.group_health.lock()[group];
        health.error = Some(error.to_string());
        if has_tried_all && std::mem::take(&mut health.is_reachable) {
            tracing::warn!(error = health.error, "group {group} is unreachable");
            self.metrics.set_group_reachable(group, false);
        }
    }
}
