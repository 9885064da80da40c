use super::*;
use crate::GroupId::{A, B, C, D};

const EPOCH: Epoch = Epoch(100);
const BEFORE_CLOSE: EpochPosition =
    EpochPosition { next_epoch: EPOCH, current_epoch: EPOCH, is_between_epochs: true };
const AFTER_CLOSE: EpochPosition =
    EpochPosition { next_epoch: EPOCH, current_epoch: Epoch(101), is_between_epochs: false };
const AFTER_ENTRY: EpochPosition =
    EpochPosition { next_epoch: Epoch(101), current_epoch: Epoch(101), is_between_epochs: true };

/// The honest groups, and the constant report of a faulty group.
struct Groups {
    views: BTreeMap<GroupId, LivenessView>,
    faulty_report: Option<(GroupId, GroupReport)>,
}

impl Groups {
    fn new() -> Self {
        let views = GroupSet::FOUR.into_iter().map(|it| (it, LivenessView::new(GroupSet::FOUR)));
        let mut groups = Self { views: views.collect(), faulty_report: None };
        groups.exchange_reports(BEFORE_CLOSE);
        groups
    }

    fn get_view(&mut self, group: GroupId) -> &mut LivenessView {
        self.views.get_mut(&group).unwrap()
    }

    fn stop_group(&mut self, group: GroupId) {
        self.views.remove(&group);
        for view in self.views.values_mut() {
            view.own_report.suspected_groups = GroupSet::from_iter([group]);
        }
    }

    /// Returns the spare on which all honest groups then agree.
    fn exchange_reports(&mut self, position: EpochPosition) -> GroupId {
        for group in Vec::from_iter(self.views.keys().copied()).repeat(3) {
            let reports = self.views.iter().map(|(group, view)| (*group, view.own_report.clone()));
            let reports = reports.chain(self.faulty_report.clone()).collect();
            self.get_view(group).apply_reports(group, reports, position);
        }
        let spares = BTreeSet::from_iter(self.views.values().map(LivenessView::get_latest_spare));
        assert_eq!(spares.len(), 1, "{spares:?}");
        spares.first().unwrap().unwrap()
    }
}

#[test]
fn silent_group_becomes_the_spare_of_the_epochs_that_have_not_closed() {
    for group in GroupSet::FOUR {
        let mut groups = Groups::new();
        groups.stop_group(group);
        assert_eq!(groups.exchange_reports(AFTER_CLOSE), group);
        for view in groups.views.values() {
            assert_eq!((&view.silent_groups[..], view.get_spare(EPOCH)), (&[group][..], Some(D)));
        }
    }
}

#[test]
fn triple_without_a_returning_group_continues_for_the_closed_epochs_only() {
    let mut groups = Groups::new();
    groups.stop_group(C);
    groups.exchange_reports(AFTER_CLOSE);
    groups.views.values_mut().for_each(|it| it.own_report.suspected_groups = GroupSet::default());
    groups.exchange_reports(AFTER_CLOSE);
    for view in groups.views.values() {
        let list_excluded = |epoch| view.list_running_triples(epoch).map(Triple::get_excluded);
        assert_eq!(GroupSet::from_iter(list_excluded(EPOCH))[..], [C, D]);
        assert!(list_excluded(EPOCH + 1).eq([C]));
    }
}

#[test]
fn one_group_causes_no_silence_delay_or_turn() {
    let mut groups = Groups::new();
    let report = GroupReport {
        turn: Turn(u64::MAX),
        is_in_maintenance: false,
        suspected_groups: GroupSet::FOUR,
        delays: BTreeMap::from([(EPOCH, Turn(u64::MAX)), (Epoch(u64::MAX), Turn(1))]),
    };
    groups.views.remove(&B);
    groups.faulty_report = Some((B, report));
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), D);
    assert!(groups.views.values().all(|it| it.silent_groups.is_empty() && !it.is_delayed(EPOCH)));
}

#[test]
fn maintenance_takes_effect_between_epochs_and_yields_to_silence() {
    let mut groups = Groups::new();
    groups.get_view(B).own_report.is_in_maintenance = true;
    assert_eq!(groups.exchange_reports(AFTER_CLOSE), D);
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), B);
    groups.get_view(C).own_report.is_in_maintenance = true;
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), B);
    groups.stop_group(A);
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), A);
}

#[test]
fn delayed_epoch_advances_the_turn_once_after_its_entry() {
    let mut groups = Groups::new();
    [B, C].into_iter().for_each(|group| groups.get_view(group).add_own_delay(EPOCH));
    assert_eq!(groups.exchange_reports(AFTER_CLOSE), D);
    assert!(groups.views.values().all(|view| view.is_delayed(EPOCH)));
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), A);
    assert_eq!(groups.exchange_reports(AFTER_ENTRY), A);
}

#[test]
fn groups_agree_on_the_spare_after_any_of_them_have_lost_their_turns() {
    for (restarted_groups, expected) in [(&[A][..], C), (&[A, B], C), (&[A, B, C], D)] {
        let mut groups = Groups::new();
        groups.views.values_mut().for_each(|view| view.own_report.turn = Turn(7));
        assert_eq!(groups.exchange_reports(BEFORE_CLOSE), C);
        for &group in restarted_groups {
            *groups.get_view(group) = LivenessView::new(GroupSet::FOUR);
        }
        assert_eq!(groups.exchange_reports(AFTER_ENTRY), expected);
    }
}

#[test]
fn three_groups_have_no_spare() {
    assert!((0..4).all(|count| Turn(count).get_spare(GroupSet::THREE).is_none()));
}
