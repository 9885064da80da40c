//! Deleting obsolete shares, and adding copies of those that are needed for longer than usual.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::ledger::Contributors;
use tokio::time::{Instant, sleep, timeout};

use super::Shares;
use super::queries::ShardQuery;
use sodalis_protocol::epoch::Placement;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Applies between epochs.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// An epoch is normally final before this, even with a late member, and needs no third copy.
const THIRD_COPY_DELAY: Duration = Duration::from_secs(5);

impl Shares {
    /// Also runs periodically, for a write that finishes after its epoch.
    pub(super) async fn delete_obsolete_shares(self: Arc<Self>) {
        let mut states = self.context.replica.watch_state();
        loop {
            let state = states.borrow_and_update().clone();
            self.store.delete_epochs(|epoch| state.are_shares_obsolete(epoch)).await;
            self.stored_submissions.set(self.store.count_submissions() as i64);
            if let Ok(Err(_)) = timeout(self.compute_maintenance_interval(), states.changed()).await
            {
                return;
            }
        }
    }

    /// Pulls the accepted shards for which this node ranks among the first two after a roster
    /// change, or among the first three once an epoch has been open for long, unless overload is why.
    pub(super) async fn repair_shares(self: Arc<Self>) {
        // When each epoch was first seen with a submission, and the roster generation before that.
        let mut first_observations = BTreeMap::new();
        let mut previous_generation = 0;
        loop {
            sleep(self.compute_maintenance_interval()).await;
            let Ok(state) = self.context.get_current_state() else { continue };
            let roster = state.get_roster(self.context.group);
            first_observations.retain(|epoch, _| !state.are_shares_obsolete(*epoch));
            for (&epoch, open) in state.get_open_epochs() {
                if open.accepted.is_empty() || open.is_abandoned() {
                    continue;
                }
                let (time, generation) = *first_observations
                    .entry(epoch)
                    .or_insert((Instant::now(), previous_generation));
                if time.elapsed() >= THIRD_COPY_DELAY && !state.is_overloaded() {
                    self.pull_shards(epoch, &open.accepted, roster, 3).await;
                } else if generation != roster.generation {
                    self.pull_shards(epoch, &open.accepted, roster, 2).await;
                }
            }
            previous_generation = roster.generation;
        }
    }

    fn compute_maintenance_interval(&self) -> Duration {
        self.context.compute_time_until_close().clamp(MAINTENANCE_INTERVAL, IDLE_INTERVAL)
    }

    /// Works on one shard at a time, which leaves bandwidth for the evaluation.
    async fn pull_shards(
        &self,
        epoch: Epoch,
        accepted: &Contributors,
        roster: &Roster,
        copy_count: usize,
    ) {
        let layout = self.context.create_layout(epoch);
        let placement = Placement::new(self.context.group, roster, &layout, epoch);
        for shard in 0..layout.get_shard_count() {
            let mut holders = placement.rank_nodes(shard).into_iter().take(copy_count);
            if !holders.any(|node| node.name == self.context.name) {
                continue;
            }
            let missing = accepted.values().filter(|id| !self.store.is_durable(epoch, **id, shard));
            let query = ShardQuery { epoch, shard, submission_ids: missing.copied().collect() };
            let parts = self.find_in_group(&query).await.into_values();
            let results = join_all(parts.map(|part| self.write_part(part))).await;
            self.repaired_shards.inc_by(results.iter().flatten().count() as u64);
        }
    }
}
