//! Takes the shards from an evaluator that makes no progress, whatever the cause.
//!
//! Unless an evaluator reports that its own computation hangs, a group cannot tell whether it or a
//! counterpart is at fault. So all three replace theirs, and no node is reported as unhealthy.
//! Another group can therefore cause a replacement.
//! That chooses no contributor: it moves only the shards of sealed epochs, and those of epochs whose
//! uploads have not started. It affects at most a third of the nodes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::node_speed::DEMOTED_SHARE_DIVISOR;
use super::{GroupState, Placement};
use crate::liveness::LivenessView;
use crate::{Consortium, Epoch, GroupId, Name};

/// How long a replaced evaluator gets no shards, so that a lasting fault delays few epochs.
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);

/// What a node reports about its evaluations.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeProgress {
    pub step_count: u64,
    /// The time since its start in which it had something to compute or send, other than a repeated attempt.
    pub busy_time: Duration,
    /// Whether a computation has the input for its next step, and does not complete that step.
    pub has_hung_computation: bool,
}

/// What a replacement changes in a node's place in the roster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stall {
    /// Replaces [`RosterNode::live_since`](super::RosterNode::live_since).
    pub live_since: Option<Epoch>,
    /// Whether the node has no weight.
    pub is_excluded: bool,
}

struct Replacement {
    name: Name,
    time: Duration,
    /// From the stalled epoch to the first unsealed one. Empty once they are final.
    epochs: Range<Epoch>,
}

/// The state of one leader. All times are durations since its election.
#[derive(Default)]
pub struct StallDetector {
    /// Each node's last report, and when its step count was first seen.
    progress: BTreeMap<Name, (NodeProgress, Duration)>,
    /// The oldest epoch in evaluation, and when it became that or last had a replacement.
    evaluation: Option<(Epoch, Duration)>,
    /// Those with a hung computation at the last replacement first, and then the newest.
    replacements: VecDeque<Replacement>,
    max_excluded_count: usize,
}

impl StallDetector {
    pub fn record_progress(&mut self, reports: BTreeMap<Name, NodeProgress>, now: Duration) {
        let add_time = |(name, report): (Name, NodeProgress)| {
            let known = self.progress.get(&name).filter(|it| it.0.step_count == report.step_count);
            (name, (report, known.map_or(now, |(_, time)| *time)))
        };
        self.progress = reports.into_iter().map(add_time).collect();
    }

    /// Returns how long no node has made progress.
    pub fn compute_idle_duration(&self, now: Duration) -> Duration {
        now - self.progress.values().map(|(_, time)| *time).max().unwrap_or(now)
    }

    /// Replaces the evaluators that have an unreported shard, and no progress in any triple for
    /// `timeout`. Returns their names.
    pub fn replace_stalled_nodes(
        &mut self,
        (group, state, consortium): (GroupId, &GroupState, &Consortium),
        liveness: &LivenessView,
        is_reported: impl Fn(Epoch, usize) -> bool,
        timeout: Duration,
        now: Duration,
    ) -> Vec<Name> {
        let (roster, next_epoch) = (state.get_roster(group), state.get_head().next_epoch);
        let usable_count = roster.nodes.iter().filter(|node| node.is_usable()).count();
        self.max_excluded_count = (usable_count / DEMOTED_SHARE_DIVISOR).max(1);
        self.max_excluded_count = self.max_excluded_count.min(usable_count.saturating_sub(1));
        self.replacements.retain(|it| now - it.time < EXCLUSION_DURATION);
        for replacement in self.replacements.iter_mut().filter(|it| it.epochs.end <= next_epoch) {
            replacement.epochs.start = replacement.epochs.end;
        }
        // The spare makes no progress while the primaries evaluate without it.
        let has_triple =
            |epoch: &Epoch| liveness.list_running_triples(*epoch).any(|it| it.contains(group));
        let Some(epoch) = find_evaluated_epoch(state).filter(has_triple) else { return Vec::new() };
        let known = self.evaluation.filter(|(known, _)| *known == epoch);
        let (_, start_time) = *self.evaluation.insert(known.unwrap_or((epoch, now)));
        if now - start_time < timeout {
            return Vec::new();
        }
        let layout = consortium.get_configuration(epoch).create_layout(epoch);
        let placement = Placement::new(group, roster, &layout, epoch);
        let is_guess =
            |name: &Name| self.progress.get(name).is_none_or(|it| !it.0.has_hung_computation);
        // A guess must not return the shards to a node that is known to be at fault.
        let known_count = self.replacements.iter().filter(|it| !is_guess(&it.name)).count();
        let allows_guess = known_count < self.max_excluded_count;
        let stalled = (0..layout.get_shard_count())
            .filter(|&shard| !is_reported(epoch, shard))
            .filter_map(|shard| {
                let name = &placement.find_evaluator(shard)?.name;
                let (_, time) = self.progress.get(name)?;
                let is_due = now - *time >= timeout && (allows_guess || !is_guess(name));
                is_due.then_some((is_guess(name), *time, name))
            });
        // Without a hung computation, the node at fault is most likely the one that stopped first.
        let stalled = BTreeSet::from_iter(stalled).into_iter().take(self.max_excluded_count);
        let names = Vec::from_iter(stalled.map(|(.., name)| name.clone()));
        let sealed_count = (0..).take_while(|&offset| state.is_sealed(epoch + offset)).count();
        for name in &names {
            let epochs = epoch..epoch + sealed_count as u64;
            self.replacements.retain(|older| older.name != *name);
            self.replacements.push_front(Replacement { name: name.clone(), time: now, epochs });
            self.replacements.make_contiguous().sort_by_key(|it| is_guess(&it.name));
            self.evaluation = Some((epoch, now));
        }
        names
    }

    /// A node that newer replacements have displaced gets its shards back: it was a wrong guess.
    pub fn find_stall(&self, name: &Name) -> Option<Stall> {
        let index = self.replacements.iter().position(|it| it.name == *name)?;
        let (epochs, is_excluded) =
            (&self.replacements[index].epochs, index < self.max_excluded_count);
        let live_since = if is_excluded { epochs.end } else { epochs.start };
        Some(Stall { live_since: (!epochs.is_empty()).then_some(live_since), is_excluded })
    }
}

/// Returns the oldest epoch that has a manifest, and awaits its findings.
fn find_evaluated_epoch(state: &GroupState) -> Option<Epoch> {
    let mut epochs = state.get_open_epochs().iter();
    epochs
        .find(|(_, open)| {
            open.manifest.is_some() && open.endorsement.is_none() && !open.is_outcome_decided()
        })
        .map(|(epoch, _)| *epoch)
}
