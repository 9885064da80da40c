//! Random walks from rival proposals to beyond the first epoch of the recorded one, which is too far for
//! an exhaustive search. They use real signatures, because the version changes every key.
//!
//! The faulty group b runs as two copies with different pools, and shows either one to each other group.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use sodalis_protocol::GroupId::{A, B, C, D};
use sodalis_protocol::epoch::Record;
use sodalis_protocol::ledger::{Endorsement, Entry};
use sodalis_protocol::{Epoch, GroupSet, Signed};

use super::group::compute_fingerprint;
use super::versions::create_rivals;
use crate::group::{FIRST, Group};

struct Walk {
    groups: Vec<Group>,
    unix_millis: u64,
    entries: BTreeMap<Epoch, Entry>,
    endorsements: HashSet<Signed<Endorsement>>,
}

fn is_active(group: &Group) -> bool {
    let configuration = group.consortium.get_configuration(group.state.get_head().next_epoch);
    configuration.get_groups().contains(&group.id)
}

impl Walk {
    /// Delivers each statement set, and each group's missing entries, if `is_delivered` returns true.
    fn run_round(&mut self, mut is_delivered: impl FnMut() -> bool) {
        let sets = self.groups.iter().map(|it| is_active(it).then(|| (it.id, it.sign_state())));
        let sets = Vec::from_iter(sets);
        let statements = sets.iter().flatten().flat_map(|(_, set)| set.epochs.values());
        self.endorsements.extend(statements.filter_map(|it| it.endorsement.clone()));
        for (group, own) in self.groups.iter_mut().zip(&sets) {
            if let Some((id, own_set)) = own {
                group.store.insert_own_statement_set(*id, own_set);
                for (sender, set) in
                    sets.iter().flatten().filter(|it| it.0 != *id && is_delivered())
                {
                    group.receive_statement_set(*sender, set).unwrap();
                }
                group.apply_planned_records(self.unix_millis);
            }
            for (&epoch, state) in group.state.get_final_epochs() {
                let first = self.entries.entry(epoch).or_insert_with(|| state.entry.clone());
                assert_eq!(first.hash, state.entry.hash, "epoch {epoch} has two entries");
            }
            let mut head = group.state.get_head();
            for (_, entry) in self.entries.range(head.next_epoch..).take_while(|_| is_delivered()) {
                head.advance_to_entry(entry, &group.consortium).unwrap();
                Arc::make_mut(&mut group.consortium).apply_entry(entry).unwrap();
                group.state.apply_record(Record::Adopt(entry.clone()));
            }
        }
    }

    fn run_until(&mut self, condition: impl Fn(&Group) -> bool) {
        let is_met = (0..400).any(|_| {
            self.unix_millis += 5_000;
            self.run_round(|| true);
            self.groups.iter().all(&condition)
        });
        assert!(is_met, "the groups have stopped making progress");
    }
}

/// Returns the groups of the recorded version.
fn check_window_walk(seed: u64) -> GroupSet {
    println!("seed={seed}");
    let mut draws = (0..).map(|index: u64| compute_fingerprint(&(seed, index)));
    let mut draw_number = |count: u64| draws.next().unwrap() % count;
    let mut groups = Vec::from([A, B, B, C, D].map(Group::new));
    let rivals = create_rivals(groups[0].consortium.get_latest());
    for (group, index) in groups.iter_mut().zip([draw_number(2), 0, 1, draw_number(2)]) {
        group.state.apply_record(Record::AddProposal(rivals[index as usize].clone()));
    }
    let unix_millis = groups[0].consortium.get_close_millis(FIRST);
    let mut walk =
        Walk { groups, unix_millis, entries: BTreeMap::new(), endorsements: HashSet::new() };
    let outage_round = draw_number(40);
    for round in 0..50 {
        walk.unix_millis += if round == outage_round { 200_000 } else { draw_number(3_000) };
        walk.run_round(|| draw_number(3) > 0);
    }

    walk.groups.remove(1);
    walk.run_until(|group| group.consortium.get_latest().version == 2);
    let history = walk.groups[0].consortium.clone();
    let first_epoch = history.get_latest().first_epoch;
    walk.run_until(|group| group.state.get_head().next_epoch >= first_epoch);
    if history.get_groups() == GroupSet::FOUR {
        walk.groups.retain(|group| group.id != B);
    }
    let last_epoch = history.get_epoch_at(walk.unix_millis).max(first_epoch);
    walk.run_until(|group| group.state.get_head().next_epoch > last_epoch);
    for group in &walk.groups {
        assert_eq!(group.consortium.get_latest(), history.get_latest());
    }
    walk.endorsements
        .iter()
        .for_each(|endorsement| endorsement.verify_signature(&history).unwrap());
    let mut head = history.get_genesis();
    walk.entries.values().for_each(|entry| head.advance_to_entry(entry, &history).unwrap());
    history.get_groups()
}

#[test]
fn every_signature_uses_the_version_that_the_ledger_determines() {
    let group_counts = BTreeSet::from_iter((0..16).map(|seed| check_window_walk(seed).len()));
    assert_eq!(group_counts, [3, 4].into());
}

#[test]
#[ignore = "extended: takes some CPU-minutes"]
fn many_window_walks_are_safe_and_finish() {
    (16..500).for_each(|seed| _ = check_window_walk(seed));
}
