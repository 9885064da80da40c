//! Floods at a member whose faults recur from its first minutes on.

use sodalis_sketch::Vector;

use crate::flood_traffic::*;

/// Returns the listed hosts in the last of `epoch_count` epochs, of which every fifth is partial.
fn run_flood_with_faults(
    whole_epoch_count: u32,
    epoch_count: u64,
    get_sender_rate: impl Fn(u64) -> u64,
) -> Vec<String> {
    let (mut member, mut hosts) = (create_member(), Vec::new());
    // A process starts within an epoch, and the next 5 lack the long flows of that time.
    member.add_records([create_server_data()]);
    member.detector.exclude_from_baselines();
    run_idle_epochs(&mut member, 5 + whole_epoch_count);
    for index in 0..epoch_count {
        member.add_records(create_senders(Vector::Syn, 45, 10, get_sender_rate(index)));
        if index % 5 == 0 {
            member.detector.exclude_from_baselines();
        }
        hosts = list_hosts(&run_records(&mut member, []));
    }
    hosts
}

#[test]
fn constant_flood_stays_listed_under_recurring_faults() {
    for whole_epoch_count in [0, 2] {
        let hosts = run_flood_with_faults(whole_epoch_count, 150, |_| 20_000);
        assert_eq!(hosts.len(), 10, "whole_epoch_count={whole_epoch_count}");
    }
}

#[test]
fn growing_flood_is_listed_under_recurring_faults() {
    let hosts = run_flood_with_faults(2, 60, |index| 500 * (index + 1));
    assert_eq!(hosts.len(), 10);
}
