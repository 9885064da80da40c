//! Where a group's epochs spend their time, as its leader observes it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Planner;
use crate::agreement::{Instance, Subject};
use crate::rpc::{Access, Rpc};
use crate::{Epoch, GroupId, Name};

/// What an epoch waits for between its close and its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Submissions,
    Seal(GroupId),
    Manifest,
    Slot,
    Evaluation,
    #[serde(rename = "Vote")]
    Endorsement(GroupId),
    Signatures,
    /// The time before this leader's first observation.
    Leader,
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Submissions => formatter.write_str("submissions"),
            Self::Seal(group) => write!(formatter, "the seal of group {group}"),
            Self::Manifest => formatter.write_str("the agreement on the manifest"),
            Self::Slot => formatter.write_str("an evaluation slot"),
            Self::Evaluation => formatter.write_str("the evaluation"),
            Self::Endorsement(group) => write!(formatter, "the endorsement of group {group}"),
            Self::Signatures => formatter.write_str("signatures"),
            Self::Leader => formatter.write_str("a leader"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub epoch: Epoch,
    pub stage_millis: BTreeMap<Stage, u64>,
    /// The expected members that the group's seal lacks.
    pub missed_members: Vec<Name>,
    /// Those of them that count as stragglers in the next epoch.
    pub stragglers: Vec<Name>,
}

/// Asks a group's leader for the timeline of the last epoch that became final under it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTimeline;

impl Rpc for GetTimeline {
    const METHOD: &'static str = "group.timeline.v1";
    const ACCESS: Access = Access::Consortium;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 1 << 20;
    type Response = Option<Timeline>;
}

/// The timelines of the closed epochs that are not final.
#[derive(Default)]
pub struct TimelineRecorder {
    /// Each with the stage at the last observation.
    open_timelines: BTreeMap<Epoch, (Timeline, Stage)>,
    has_observed: bool,
}

impl TimelineRecorder {
    /// Charges the time since the last call to the stages at that call. Returns the timeline of the
    /// newest epoch that has become final since then.
    pub fn observe_planner(&mut self, planner: &Planner<'_>) -> Option<Timeline> {
        for (&epoch, (timeline, stage)) in &mut self.open_timelines {
            let charged_millis = timeline.stage_millis.values().sum();
            *timeline.stage_millis.entry(*stage).or_default() +=
                planner.get_millis_since_close(epoch).saturating_sub(charged_millis);
        }
        for epoch in planner.list_closed_epochs(planner.state) {
            let stage = planner.find_stage(epoch);
            let first_stage = if self.has_observed { stage } else { Stage::Leader };
            let create_timeline = || {
                let stage_millis = [(first_stage, planner.get_millis_since_close(epoch))].into();
                (Timeline { epoch, stage_millis, ..Timeline::default() }, stage)
            };
            self.open_timelines.entry(epoch).or_insert_with(create_timeline).1 = stage;
        }
        self.has_observed = true;
        let state = planner.state;
        let (epoch, (mut timeline, _)) =
            self.open_timelines.extract_if(..state.get_head().next_epoch, |_, _| true).last()?;
        let members = planner.consortium.get_configuration(epoch).members.keys();
        let missed = members.filter(|name| state.has_missed_seal(epoch, name)).cloned();
        timeline.stragglers =
            missed.clone().filter(|name| state.is_straggler(epoch + 1, name)).collect();
        timeline.missed_members = missed.collect();
        Some(timeline)
    }
}

impl Planner<'_> {
    fn find_stage(&self, epoch: Epoch) -> Stage {
        let Some(open) = self.state.get_open_epochs().get(&epoch).filter(|open| open.is_sealed)
        else {
            return Stage::Submissions;
        };
        let quorum = self.consortium.get_configuration(epoch).get_quorums().certificate;
        // Names a group only if no quorum is complete without it.
        let find_awaited = |subject| {
            let statements = self.store.get_instance(Instance { epoch, subject }, self.consortium);
            let others = self.list_other_groups(epoch).into_iter();
            let missing = Vec::from_iter(others.filter(|&group| statements[group].input.is_none()));
            missing
                .first()
                .copied()
                .filter(|_| statements.get_groups().len() - missing.len() < quorum)
        };
        if open.is_outcome_decided() {
            Stage::Signatures
        } else if open.endorsement.is_some() {
            find_awaited(Subject::Outcome).map_or(Stage::Signatures, Stage::Endorsement)
        } else if open.manifest.is_some() {
            Stage::Evaluation
        } else if open.decided_manifest_hash.is_some() {
            Stage::Slot
        } else {
            find_awaited(Subject::Manifest).map_or(Stage::Manifest, Stage::Seal)
        }
    }
}
