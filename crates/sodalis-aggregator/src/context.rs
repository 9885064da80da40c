//! What all parts of a node share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_consensus::Replica;
use sodalis_host::Host;
use sodalis_ledger::Ledger;
use sodalis_net::time::TimeEstimator;
use sodalis_net::timeouts::{compute_batch_interval, compute_load_allowance};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::acceptance::AcceptanceCertificate;
use sodalis_protocol::config::{ClockKind, Tenure};
use sodalis_protocol::epoch::{GroupState, Record, Roster};
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Keyring, Name, Party};
use sodalis_sketch::Layout;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::observations::{
    DiskProbe, EvaluationProgress, Liveness, OwnSpeed, Probes, RetiringOperators, UploadLog,
    VoterClocks,
};
use crate::replicated_state::ReplicatedState;
use crate::ticks::TickClock;

/// An overloaded group's batches are up to 100 ms apart, which is less than its scheduling delay.
const BATCHES_PER_OVERLOAD_ALLOWANCE: u32 = 16;

pub struct NodeContext {
    pub group: GroupId,
    pub name: Name,
    /// The `host:port` at which others reach this node.
    pub address: String,
    pub host: Arc<dyn Host>,
    pub client: Client,
    pub keyring: watch::Receiver<Keyring>,
    pub consortium: watch::Receiver<Arc<Consortium>>,
    pub replica: Replica<ReplicatedState>,
    pub ledger: Ledger,
    pub ticks: TickClock,
    pub probes: Probes,
    pub liveness: Liveness,
    pub retiring_operators: RetiringOperators,
    pub voter_clocks: VoterClocks,
    pub time: Mutex<TimeEstimator>,
    pub speed: OwnSpeed,
    pub disk_probe: DiskProbe,
    pub progress: EvaluationProgress,
    pub uploads: UploadLog,
    /// When this node's ledger last grew, or the node started.
    pub ledger_progress_time: Mutex<Option<Instant>>,
}

impl NodeContext {
    pub fn get_consortium(&self) -> Arc<Consortium> {
        self.consortium.borrow().clone()
    }

    /// Returns the epoch by this node's own clock, which is available without a leader.
    pub fn get_wall_epoch(&self) -> Epoch {
        self.get_consortium().get_epoch_at(self.host.get_unix_millis())
    }

    /// Returns zero unless this node, or a majority of its voters, lacks CPU time.
    pub fn get_overload_allowance(&self) -> Duration {
        let own_allowance = *self.speed.own_overload_allowance.borrow();
        own_allowance.max(self.get_group_overload_allowance())
    }

    /// Returns zero unless a majority of the voters lacks CPU time.
    pub fn get_group_overload_allowance(&self) -> Duration {
        *self.speed.group_overload_allowance.lock()
    }

    /// Returns the allowance for the number of members, plus that for an overload.
    pub fn compute_load_allowance(&self) -> Duration {
        compute_load_allowance(self.get_consortium().get_max_member_count(self.get_wall_epoch()))
            + self.get_overload_allowance()
    }

    pub fn compute_batch_interval(&self) -> Duration {
        compute_batch_interval(self.get_consortium().get_max_member_count(self.get_wall_epoch()))
            .max(self.get_group_overload_allowance() / BATCHES_PER_OVERLOAD_ALLOWANCE)
    }

    /// All nodes start their batches at the same instants, so that the leader gets them together.
    pub async fn wait_for_batch_tick(&self) {
        self.ticks.wait_for_tick(self.compute_batch_interval()).await;
    }

    pub fn get_keyring(&self) -> Keyring {
        self.keyring.borrow().clone()
    }

    pub fn create_layout(&self, epoch: Epoch) -> Layout {
        self.consortium.borrow().get_configuration(epoch).create_layout(epoch)
    }

    /// Returns the committed state, unless the node is still catching up after a start.
    pub fn get_current_state(&self) -> Result<Arc<ReplicatedState>, CallError> {
        if !self.replica.get_status().is_caught_up {
            return Err(CallError::Unavailable(format!("node {} is catching up", self.name)));
        }
        Ok(self.replica.get_state())
    }

    /// Waits until `find_value` returns a value for the committed state.
    pub async fn wait_for_state<V>(&self, find_value: impl Fn(&GroupState) -> Option<V>) -> V {
        self.replica.watch_state().wait_for_value(move |state| find_value(state)).await
    }

    pub fn get_own_roster(&self) -> Arc<Roster> {
        self.replica.get_state().get_roster(self.group).clone()
    }

    /// Fails if this node is cut off from a majority of its voters, or lags behind its leader's roster.
    pub fn check_freshness(&self) -> Result<(), CallError> {
        if self.probes.is_majority_down(&self.replica.get_status()) {
            return Err(CallError::from_unavailability("a majority of the voters does not answer"));
        }
        let min_generation = self.probes.min_roster_generation.load(Ordering::Relaxed);
        if self.get_own_roster().generation < min_generation {
            return Err(CallError::from_unavailability("this node lags behind its group's log"));
        }
        Ok(())
    }

    /// Verifies `certificate` on a thread of its own, so that it neither delays this thread's timers nor
    /// waits behind an evaluation.
    pub async fn verify_certificate(
        &self,
        certificate: Arc<AcceptanceCertificate>,
    ) -> Result<(), CallError> {
        let consortium = self.get_consortium();
        let verification =
            self.host.run_blocking(move || certificate.verify_signatures(&consortium));
        verification.await.map_err(CallError::from_invalid_request)
    }

    /// Commits `record`, and returns a state that includes it.
    pub async fn commit_record(&self, record: Record) -> Result<Arc<ReplicatedState>, CallError> {
        self.replica.propose_records(vec![record]).await.map_err(CallError::from_unavailability)
    }

    /// Returns consortium time in Unix milliseconds, once it is known. Seals and endorsements need
    /// it.
    pub fn find_consortium_millis(&self) -> Option<u64> {
        let consortium = self.get_consortium();
        match consortium.get_latest().timing.clock {
            ClockKind::System => {
                let time = self.time.lock();
                time.is_synchronized().then(|| time.get_unix_millis())
            }
            ClockKind::Logical => {
                let start_millis = consortium.get_start_millis(consortium.get_genesis().next_epoch);
                Some(self.replica.get_state().get_logical_millis().max(start_millis))
            }
        }
    }

    /// Returns the time that the clocks of `group` have passed, if it has reported them.
    pub fn find_reported_millis(&self, group: GroupId) -> Option<u64> {
        self.time.lock().find_report(group).map(|(bounds, _)| bounds.get_millis_range()[0])
    }

    /// Returns consortium time, or the time of this group's voters until that is known.
    pub fn get_group_millis(&self) -> Result<u64, CallError> {
        (self.find_consortium_millis().or_else(|| self.find_reported_millis(self.group)))
            .ok_or_else(|| CallError::from_unavailability("a majority of voters has not answered"))
    }

    /// Returns the time until the close of the first epoch that is not final. It is zero while an
    /// epoch is in progress, or the group's time is unknown.
    pub fn compute_time_until_close(&self) -> Duration {
        let epoch = self.replica.get_state().get_head().next_epoch;
        let close_millis = self.get_consortium().get_close_millis(epoch);
        let now_millis = self.get_group_millis().unwrap_or(close_millis);
        Duration::from_millis(close_millis.saturating_sub(now_millis))
    }

    /// Returns zero before the close of `epoch`.
    pub fn compute_time_since_close(&self, epoch: Epoch) -> Result<Duration, CallError> {
        let close_millis = self.get_consortium().get_close_millis(epoch);
        Ok(Duration::from_millis(self.get_group_millis()?.saturating_sub(close_millis)))
    }

    /// Also consults the ledger, which follows the other groups while this one has no majority.
    pub fn are_shares_obsolete(&self, state: &GroupState, epoch: Epoch) -> bool {
        state.are_shares_obsolete(epoch) || epoch < self.ledger.get_head().next_epoch
    }

    /// Returns whether an upload for `epoch` that completes now is on time.
    pub fn is_before_seal_deadline(&self, epoch: Epoch) -> bool {
        let deadline_ms = self.get_consortium().get_configuration(epoch).timing.seal_deadline_ms;
        (self.compute_time_since_close(epoch))
            .is_ok_and(|duration| duration < Duration::from_millis(deadline_ms))
    }

    /// Returns the epochs in which this node's operator runs the group.
    pub fn get_tenure(&self) -> Tenure {
        self.get_consortium().get_tenure(self.group, &self.keyring.borrow())
    }

    /// Fails unless this node's operator [represents its group](Tenure::is_active).
    pub fn check_tenure(&self) -> Result<(), CallError> {
        let (group, epoch) = (self.group, self.replica.get_state().get_head().next_epoch);
        let create_error = || {
            CallError::Unavailable(format!(
                "this operator does not run group {group} in epoch {epoch}"
            ))
        };
        self.get_tenure().is_active(epoch).then_some(()).ok_or_else(create_error)
    }

    /// Returns the groups of the epochs that are not final.
    pub fn list_groups(&self) -> GroupSet {
        self.get_consortium().list_groups_from(self.replica.get_state().get_head().next_epoch)
    }

    pub fn list_other_groups(&self) -> GroupSet {
        self.list_groups().without(self.group)
    }

    /// Returns the voters of `group` to which this group sends its statements and reports.
    pub fn list_recipients(&self, group: GroupId) -> BTreeSet<Peer> {
        let is_peer = self.list_other_groups().contains(&group) && self.check_tenure().is_ok();
        if is_peer { self.list_voters(group) } else { BTreeSet::new() }
    }

    /// Includes the configured endpoints, in case all voters that the roster names are gone.
    pub fn list_voters(&self, group: GroupId) -> BTreeSet<Peer> {
        let state = self.replica.get_state();
        let voters = state.get_roster(group).nodes.iter().filter(|node| node.is_voter);
        let endpoints = self.get_consortium().list_endpoints(group, self.get_wall_epoch());
        let addresses = voters.map(|node| node.address.clone()).chain(endpoints);
        addresses.map(|address| create_peer(group, address)).collect()
    }

    /// Returns the live nodes of `group`, or its configured endpoints while none is known.
    pub fn list_live_peers(&self, group: GroupId) -> Vec<Peer> {
        let state = self.replica.get_state();
        let nodes = state.get_roster(group).list_live_nodes();
        let mut addresses: Vec<_> = nodes.map(|node| node.address.clone()).collect();
        if addresses.is_empty() {
            addresses = self.get_consortium().list_endpoints(group, self.get_wall_epoch());
        }
        addresses.into_iter().map(|address| create_peer(group, address)).collect()
    }
}

pub fn create_peer(group: GroupId, address: impl Into<String>) -> Peer {
    Peer { party: Party::Group(group), address: address.into() }
}
