//! Each vector of a vote is held for the flood window, whatever later votes have.

use sodalis_flow::FlowRecord;
use sodalis_sketch::{Attributes, FlagSet, Level, Report, Vector};

use crate::flood_traffic::*;

fn merge_vectors(report: &Report, level: Level) -> FlagSet<Vector> {
    let votes = report.get_votes(level);
    votes.fold(Attributes::default(), |union, vote| union | vote.attributes).get_vectors()
}

#[test]
fn vectors_that_arrive_in_different_epochs_are_all_held() {
    let answers = create_senders(Vector::Dns, 45, 30, 20_000);
    let to_fragment = |it: &FlowRecord| FlowRecord { is_later_fragment: true, ..*it };
    for (other_vector, other_records) in [
        (Vector::Fragment, Vec::from_iter(answers.iter().map(to_fragment))),
        (Vector::Syn, create_senders(Vector::Syn, 45, 30, 20_000)),
    ] {
        let mut member = create_idle_member();
        run_records(&mut member, answers.clone());
        for age in 1..2 * WINDOW_EPOCHS {
            let report = run_records(&mut member, other_records.clone());
            let held_vector = (age < WINDOW_EPOCHS).then_some(Vector::Dns);
            let expected = FlagSet::from_iter(held_vector.into_iter().chain([other_vector]));
            for level in [Level::V4Slash24, Level::V4Slash32] {
                assert_eq!(merge_vectors(&report, level), expected, "{level:?} age={age}");
                assert!(report.count_votes(level) <= 60, "{level:?} age={age}");
            }
        }
    }
}
