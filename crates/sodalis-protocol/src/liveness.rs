//! Which groups are silent, which epochs are delayed, and which group is the spare.
//!
//! Each group's leader sends its [`GroupReport`] to the other groups, and derives a [`LivenessView`]
//! from all reports. A conclusion needs two reports, so that one faulty group cannot cause it. The
//! groups may briefly have different views, which costs time and never affects a result.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::quorum::Quorums;
use crate::rpc::{Access, Rpc};
use crate::{Consortium, Epoch, GroupId, GroupSet, Triple};

/// The most epochs in [`GroupReport::delays`].
pub const MAX_DELAY_COUNT: usize = 32;

/// A counter that names the spare. It starts at group d, and continues with a, b and c.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub u64);

impl Turn {
    /// Returns the second highest of the groups' `turns`, which an honest group has reached.
    pub fn adopt_turns(turns: impl IntoIterator<Item = Self>) -> Self {
        find_second_highest(turns).unwrap_or_default()
    }

    /// Returns `None` for a consortium of three groups.
    pub fn get_spare(self, groups: GroupSet) -> Option<GroupId> {
        let index = self.0.wrapping_sub(1) % GroupSet::FOUR.len() as u64;
        (groups == GroupSet::FOUR).then(|| groups[index as usize])
    }

    fn add_turns(self, count: usize) -> Self {
        Self(self.0.saturating_add(count as u64))
    }
}

/// Returns the highest of the groups' `values` that one faulty group cannot have raised.
pub fn find_second_highest<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(1)
}

/// What one group says about itself and the others. As a call, it also probes its recipient, which
/// refuses it while its group cannot work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub turn: Turn,
    /// Whether the group's operator has announced maintenance.
    pub is_in_maintenance: bool,
    /// The groups of which most voters do not answer this group's leader.
    pub suspected_groups: GroupSet,
    /// The epochs whose evaluation this group finds delayed, each with the turn that applied to it.
    pub delays: BTreeMap<Epoch, Turn>,
}

impl Rpc for GroupReport {
    const METHOD: &'static str = "group.report.v1";
    const ACCESS: Access = Access::Groups;
    type Response = ();
}

pub type GroupReports = BTreeMap<GroupId, GroupReport>;

/// Returns those of `groups` that two of the groups' `reports` suspect.
pub fn find_silent_groups<'a>(
    reports: impl Iterator<Item = &'a GroupReport> + Clone,
    groups: GroupSet,
) -> GroupSet {
    let is_silent = |group: &GroupId| {
        let suspicions = reports.clone().filter(|report| report.suspected_groups.contains(group));
        suspicions.count() >= Quorums::new(groups).one_honest
    };
    groups.into_iter().filter(is_silent).collect()
}

/// Returns the epochs that two groups report as delayed, each with the turn that applied to it.
fn list_delays(reports: &GroupReports) -> impl Iterator<Item = (Epoch, Turn)> {
    let epochs = BTreeSet::from_iter(reports.values().flat_map(|report| report.delays.keys()));
    epochs.into_iter().filter_map(|epoch| {
        let turns = reports.values().filter_map(|report| report.delays.get(epoch));
        Some((*epoch, *find_second_highest(turns)?))
    })
}

/// What a group concludes from the reports of all groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessView {
    /// The groups of any epoch that is not final.
    groups: GroupSet,
    /// The groups of each version that governs such an epoch, by its first epoch.
    version_groups: BTreeMap<Epoch, GroupSet>,
    pub own_report: GroupReport,
    /// The groups that two groups suspect.
    pub silent_groups: GroupSet,
    /// For each group that has been silent, the first epoch that closed after its silence.
    silence_end_epochs: BTreeMap<GroupId, Epoch>,
    delayed_epochs: BTreeSet<Epoch>,
    /// The adopted turns, by the first epoch to which each applies.
    turns: BTreeMap<Epoch, Turn>,
    /// The highest turn that any group has reported. It exceeds `turns` by at most one, so that a
    /// faulty group cannot change the view with every report.
    max_reported_turn: Turn,
}

/// Where a group is in the sequence of epochs.
#[derive(Clone, Copy)]
pub struct EpochPosition {
    /// The first epoch that is not final.
    pub next_epoch: Epoch,
    /// The first epoch that has not closed.
    pub current_epoch: Epoch,
    /// Whether a new spare would reach the gateways before their next upload.
    pub is_between_epochs: bool,
}

impl LivenessView {
    pub fn new(groups: GroupSet) -> Self {
        let (own_report, silent_groups, delayed_epochs, turns, max_reported_turn) =
            Default::default();
        Self {
            groups,
            version_groups: BTreeMap::new(),
            own_report,
            silent_groups,
            silence_end_epochs: BTreeMap::new(),
            delayed_epochs,
            turns,
            max_reported_turn,
        }
    }

    /// Follows the versions of `consortium` that govern `next_epoch` or a later epoch.
    pub fn update_groups(&mut self, consortium: &Consortium, next_epoch: Epoch) {
        let versions = consortium.list_versions_from(next_epoch);
        self.version_groups = versions.map(|it| (it.first_epoch, it.get_groups())).collect();
        self.groups = consortium.list_groups_from(next_epoch);
    }

    fn get_groups(&self, epoch: Epoch) -> GroupSet {
        self.version_groups.range(..=epoch).next_back().map_or(self.groups, |(_, groups)| *groups)
    }

    /// Returns `None` for an epoch with three groups. A change applies only to epochs that have not
    /// closed.
    pub fn get_spare(&self, epoch: Epoch) -> Option<GroupId> {
        self.get_turn(epoch).get_spare(self.get_groups(epoch))
    }

    /// Returns the spare of the epochs that have not closed.
    pub fn get_latest_spare(&self) -> Option<GroupId> {
        self.get_spare(Epoch(u64::MAX))
    }

    /// Returns whether `group` must report a delay of `epoch`, because some group may take it for a primary.
    ///
    /// A faulty group can make two honest groups adopt different turns, each of which names its adopter
    /// as the spare. No triple then runs, so the one with the lower turn supplies the second report.
    pub fn must_report_delay(&self, group: GroupId, epoch: Epoch) -> bool {
        let is_disputed = self.max_reported_turn > self.get_turn(epoch);
        self.get_spare(epoch).is_some_and(|spare| spare != group || is_disputed)
    }

    /// Returns whether two groups have reported that the evaluation of `epoch` is delayed.
    pub fn is_delayed(&self, epoch: Epoch) -> bool {
        self.delayed_epochs.contains(&epoch)
    }

    /// Returns the triples that must evaluate `epoch`: the primaries, the triple without each group that
    /// has been silent since the close, and all triples once the epoch is delayed. A group that returns
    /// may lack the shares, or take itself for the spare of that epoch.
    pub fn list_running_triples(&self, epoch: Epoch) -> impl Iterator<Item = Triple> {
        self.get_groups(epoch).list_triples().filter(move |triple| {
            self.get_spare(epoch).is_none_or(|spare| !triple.contains(spare))
                || self.silent_groups.contains(&triple.get_excluded())
                || self.silence_end_epochs.get(&triple.get_excluded()) > Some(&epoch)
                || self.is_delayed(epoch)
        })
    }

    /// Adds a delay of `epoch` to this group's report.
    pub fn add_own_delay(&mut self, epoch: Epoch) {
        let turn = self.get_turn(epoch);
        let delays = &mut self.own_report.delays;
        delays.entry(epoch).or_insert(turn);
        if delays.len() > MAX_DELAY_COUNT {
            delays.pop_first();
        }
    }

    /// Draws the conclusions from `own_report`, which is that of `own_group`, and from the current
    /// `reports` of the other groups.
    pub fn apply_reports(
        &mut self,
        own_group: GroupId,
        mut reports: GroupReports,
        position: EpochPosition,
    ) {
        // The delay of the last final epoch remains, so that every group can count it.
        self.own_report.delays.retain(|&epoch, _| epoch + 1 >= position.next_epoch);
        reports.insert(own_group, self.own_report.clone());
        self.silent_groups = find_silent_groups(reports.values(), self.groups);
        self.silence_end_epochs
            .retain(|_, it| (position.next_epoch + 1..=position.current_epoch).contains(it));
        self.silence_end_epochs
            .extend(self.silent_groups.into_iter().map(|it| (it, position.current_epoch)));
        self.delayed_epochs = list_delays(&reports).map(|(epoch, _)| epoch).collect();
        self.own_report.turn = self.compute_own_turn(&reports, position);
        reports.insert(own_group, self.own_report.clone());
        // Among fewer reports, one faulty or restarted group could lower the turn.
        if reports.len() >= Quorums::new(self.groups).certificate {
            self.set_turn(Turn::adopt_turns(reports.values().map(|it| it.turn)), position);
        }
        let limit = self.turns.values().copied().max().unwrap_or_default().add_turns(1);
        let reported_turns = reports.values().map(|report| report.turn);
        self.max_reported_turn = reported_turns.fold(self.max_reported_turn, Turn::max).min(limit);
    }

    fn compute_own_turn(&self, reports: &GroupReports, position: EpochPosition) -> Turn {
        let adopted_turn = Turn::adopt_turns(reports.values().map(|report| report.turn));
        let own_turn = self.own_report.turn.max(adopted_turn);
        let mut candidates = self.silent_groups;
        if candidates.is_empty() {
            if !position.is_between_epochs {
                return own_turn;
            }
            let announcements = reports.iter().filter(|(_, report)| report.is_in_maintenance);
            candidates = announcements.map(|(group, _)| *group).collect();
        }
        let names_candidate =
            |turn: &Turn| turn.get_spare(self.groups).is_some_and(|it| candidates.contains(&it));
        if candidates.is_empty() {
            let final_delays =
                list_delays(reports).filter(|(epoch, _)| *epoch < position.next_epoch);
            final_delays.map(|(_, turn)| turn.add_turns(1)).fold(own_turn, Turn::max)
        } else if names_candidate(&adopted_turn) {
            own_turn
        } else {
            let mut turns = (0..self.groups.len()).map(|count| own_turn.add_turns(count));
            turns.find(names_candidate).unwrap_or(own_turn)
        }
    }

    fn set_turn(&mut self, turn: Turn, position: EpochPosition) {
        // A later change was made while the clock was ahead.
        self.turns.retain(|&epoch, _| epoch <= position.current_epoch);
        if self.turns.values().next_back() != Some(&turn) {
            self.turns.insert(position.current_epoch, turn);
        }
        while self.turns.range(..=position.next_epoch).count() > 1 {
            self.turns.pop_first();
        }
    }

    fn get_turn(&self, epoch: Epoch) -> Turn {
        let change = self.turns.range(..=epoch).next_back().or(self.turns.first_key_value());
        change.map(|(_, turn)| *turn).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
