//! Floods at a member whose faults recur from its first minutes on.

use sodalis_flow::FlowRecord;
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

/// The first epoch shows the flood, and only a part of the ordinary SYNs. The rest of them is no crowd.
#[test]
fn light_flooders_are_listed_after_a_start_in_the_middle_of_an_epoch() {
    for first_epoch_percent in [25, 50, 75, 100] {
        let create_records = |percent: u64| {
            let senders = [(45, 4, 200_000), (46, 5, 1200), (47, 200, 400)];
            senders.into_iter().flat_map(move |(first_byte, count, packets_per_second)| {
                let rate = packets_per_second * percent / 100;
                let records = create_senders(Vector::Syn, first_byte, count, rate).into_iter();
                // These SYNs have options, like those of clients.
                records.map(|it| FlowRecord { bytes: it.packets.map(|count| 60 * count), ..it })
            })
        };
        let mut member = create_member();
        member.detector.exclude_from_baselines();
        run_records(&mut member, create_records(first_epoch_percent));
        for epoch_index in 1..2 * WINDOW_EPOCHS {
            let hosts = list_hosts(&run_records(&mut member, create_records(100)));
            let light_count = hosts.iter().filter(|host| host.starts_with("46.")).count();
            assert_eq!(
                light_count, 5,
                "first_epoch_percent={first_epoch_percent} epoch_index={epoch_index}"
            );
        }
    }
}
