//! Each vector of a vote is held for the flood window, and each attribute for the vote lifetime, whatever
//! later votes have.

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Attributes, FlagSet, Level, Report, Role, Service, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

fn merge_attributes(report: &Report, level: Level) -> Attributes {
    let votes = report.get_votes(level);
    votes.fold(Attributes::default(), |union, vote| union | vote.attributes)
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
                assert_eq!(
                    merge_attributes(&report, level).get_vectors(),
                    expected,
                    "{level:?} age={age}"
                );
                assert!(report.count_votes(level) <= 60, "{level:?} age={age}");
            }
        }
    }
}

#[test]
fn later_vote_erases_no_attribute_within_the_vote_lifetime() {
    for bot in ["45.0.0.7", "45.0.0.200"].map(parse_address) {
        let consortium = DetectionSettings { vote_lifetime_seconds: 200, ..Default::default() };
        let mut member = Member::new(&consortium, &create_settings());
        run_idle_epochs(&mut member, 4);
        run_records(&mut member, (0..5).map(|it| create_probe(parse_address("45.0.0.7"), it)));
        let flood = create_traffic(Vector::Syn, bot, parse_address("198.18.1.1"), 200_000);
        for age in 1..25 {
            let report = run_records(&mut member, (age == 1).then_some(flood));
            let [source, host] =
                [Level::V4Slash24, Level::V4Slash32].map(|it| merge_attributes(&report, it));
            assert!(source.get_vectors().contains_flag(Vector::Syn), "{bot} age={age}");
            let has_scan = [
                source.get_services().contains_flag(Service::Telnet),
                host.get_roles().contains_flag(Role::Scanner),
            ];
            assert_eq!(has_scan, [age <= 20; 2], "{bot} age={age}");
        }
    }
}
