//! The result of the latest probe of each node in this group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_consensus::{GroupNode, ReplicaStatus};
use sodalis_protocol::epoch::{NodeObservation, NodeProgress, SpeedHistory};
use sodalis_protocol::{Epoch, Name};
use tokio::sync::watch;

/// What a probed node says about itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeCondition {
    pub is_caught_up: bool,
    pub is_ready: bool,
    pub configuration_version: u32,
    pub progress: NodeProgress,
    /// The first epoch that the node's ledger lacks.
    pub next_stored_epoch: Epoch,
    pub speed: SpeedHistory,
    #[serde(default)]
    pub overload_allowance: Duration,
    /// The epochs for which the node has a backlog of standby copies.
    #[serde(default)]
    pub copy_backlog_epochs: BTreeSet<Epoch>,
}

#[derive(Default)]
struct Observation {
    /// Unknown until the first probe since the membership or the leadership changed.
    is_live: Option<bool>,
    /// The last one that the node has reported, even if it has failed since.
    condition: Option<NodeCondition>,
}

#[derive(Default)]
pub struct Probes {
    observations: Mutex<BTreeMap<Name, Observation>>,
    /// Signals a change of any node's liveness, readiness or speed.
    pub observation_changes: watch::Sender<()>,
    /// The generation of a roster that this node has had at least `PROBE_INTERVAL` to apply.
    pub min_roster_generation: AtomicU64,
}

impl Probes {
    /// Returns whether `name` answered its last probe and has caught up; `None` before the first.
    pub fn find_liveness(&self, name: &Name) -> Option<bool> {
        self.observations.lock().get(name)?.is_live
    }

    /// A node that is not ready counts as down, unless a common cause has left no ready one.
    pub fn list_observations(&self, status: &ReplicaStatus) -> Vec<NodeObservation> {
        let observations = self.observations.lock();
        let has_ready_node = observations.values().any(|observation| {
            observation.is_live != Some(false)
                && observation.condition.as_ref().is_some_and(|last| last.is_ready)
        });
        let observe_node = |GroupNode { name, address, is_voter }| {
            let observation = observations.get(&name);
            let condition = observation.and_then(|observation| observation.condition.as_ref());
            let is_excluded = has_ready_node && condition.is_some_and(|last| !last.is_ready);
            let is_live = observation.and_then(|it| Some(it.is_live? && !is_excluded));
            let speed = condition.map(|last| last.speed.clone()).unwrap_or_default();
            NodeObservation { name, address, is_voter, is_live, speed, stall: None }
        };
        status.members.iter().cloned().map(observe_node).collect()
    }

    pub fn list_progress_reports(&self) -> BTreeMap<Name, NodeProgress> {
        let find_report = |(name, observation): (&Name, &Observation)| {
            Some((name.clone(), observation.condition.as_ref()?.progress))
        };
        self.observations.lock().iter().filter_map(find_report).collect()
    }

    /// Returns the epochs for which a live node has a backlog of standby copies.
    pub fn list_copy_backlogs(&self) -> BTreeSet<Epoch> {
        let observations = self.observations.lock();
        let live = observations.values().filter(|it| it.is_live == Some(true));
        live.flat_map(|it| &it.condition).flat_map(|it| &it.copy_backlog_epochs).copied().collect()
    }

    /// Returns whether so many voters failed their last probe that the rest are no majority.
    pub fn is_majority_down(&self, status: &ReplicaStatus) -> bool {
        let voters = status.members.iter().filter(|node| node.is_voter);
        let down_voters =
            voters.clone().filter(|voter| self.find_liveness(&voter.name) == Some(false));
        2 * down_voters.count() >= voters.count()
    }

    /// Returns the epoch before which a majority of the voters has stored every entry.
    pub fn compute_majority_stored_epoch(&self, status: &ReplicaStatus) -> Option<Epoch> {
        self.compute_majority_value(status, |condition| condition.next_stored_epoch)
    }

    /// Returns the newest configuration version that a majority of the voters has.
    pub fn compute_majority_version(&self, status: &ReplicaStatus) -> Option<u32> {
        self.compute_majority_value(status, |condition| condition.configuration_version)
    }

    /// Returns the overload allowance that a majority of the voters has reached.
    pub fn compute_majority_allowance(&self, status: &ReplicaStatus) -> Option<Duration> {
        self.compute_majority_value(status, |condition| condition.overload_allowance)
    }

    /// Forgets the liveness of every node, and everything about the nodes that are no longer probed.
    pub fn reset_targets(&self, is_target: impl Fn(&Name) -> bool) {
        self.observations.lock().retain(|name, observation| {
            observation.is_live = None;
            is_target(name)
        });
    }

    /// `condition` is `None` if the probe has failed.
    pub fn record_result(&self, name: &Name, condition: Option<NodeCondition>) {
        let mut observations = self.observations.lock();
        let observation = observations.entry(name.clone()).or_default();
        let is_live = condition.as_ref().is_some_and(|condition| condition.is_caught_up);
        let last = observation.condition.as_ref().map(|last| (last.is_ready, &last.speed));
        if observation.is_live.replace(is_live) != Some(is_live)
            || condition.as_ref().is_some_and(|it| Some((it.is_ready, &it.speed)) != last)
        {
            self.observation_changes.send_replace(());
        }
        observation.condition = condition.or(observation.condition.take());
    }

    fn compute_majority_value<T: Ord>(
        &self,
        status: &ReplicaStatus,
        get_value: impl Fn(&NodeCondition) -> T,
    ) -> Option<T> {
        let observations = self.observations.lock();
        status
            .find_majority_value(|name| observations.get(name)?.condition.as_ref().map(&get_value))
    }
}
