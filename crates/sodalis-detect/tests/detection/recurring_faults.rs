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

/// A flood that fills a collector's link makes each of its epochs lack records.
#[test]
fn losses_after_a_warm_up_hide_no_flood_and_repeat_no_mark() {
    // Each flood is too light to be listed in a warm-up, or of a shape that a warm-up learns.
    for (vector, sender_rate) in [(Vector::Dns, 4000), (Vector::Syn, 4000), (Vector::Gre, 30_000)] {
        for (loss_index, flood_index) in [(4, 5), (5, 8), (12, 13)] {
            let mut member = create_member();
            for index in 0..30 {
                let flood =
                    create_senders(vector, 45, 10 * u8::from(index >= flood_index), sender_rate);
                member.add_records([create_server_data()].into_iter().chain(flood.iter().copied()));
                if index >= loss_index {
                    member.detector.exclude_from_baselines();
                }
                let output = member.run_epoch([]);
                assert_eq!(
                    (list_hosts(&output.report).len(), output.has_warm_up),
                    (flood.len(), index < 2),
                    "{vector} loss_index={loss_index} index={index}"
                );
            }
        }
    }
}

#[test]
#[should_panic(expected = "the flood is learned")]
fn losses_from_an_exporters_first_record_on_hide_no_later_flood() {
    let mut member = create_member();
    let reports: [_; 12] = std::array::from_fn(|index| {
        member.detector.exclude_from_baselines();
        run_records(&mut member, create_senders(Vector::Gre, 45, 10 * u8::from(index >= 6), 30_000))
    });
    assert_eq!(list_hosts(&reports[11]).len(), 10, "the flood is learned");
}

#[test]
fn steady_tunnels_whose_first_records_are_lost_are_not_listed() {
    for (timeout_epochs, delay_epochs) in [(1, 0), (2, 0), (3, 0), (6, 0), (1, 2), (1, 4), (6, 1)] {
        for (loss_index, loss_count) in (1..9).flat_map(|it| [(it, 1), (it, 3), (it, 6)]) {
            for phase in 0..timeout_epochs {
                let mut member = create_member();
                let tunnels =
                    create_senders(Vector::Gre, 45, 10, 30_000 * u64::from(timeout_epochs));
                for index in 0..25 {
                    let is_lost = (loss_index..loss_index + loss_count).contains(&index);
                    let is_exported =
                        index >= delay_epochs && (index - delay_epochs) % timeout_epochs == phase;
                    if is_lost {
                        member.detector.exclude_from_baselines();
                    }
                    member.counter.set_arrival(9900);
                    let records =
                        tunnels.iter().filter(|_| is_exported && !is_lost).map(|&it| FlowRecord {
                            duration_millis: Some(10_000 * timeout_epochs),
                            age_millis: 10_000 * delay_epochs,
                            ..it
                        });
                    assert!(
                        list_hosts(&run_records(&mut member, records)).is_empty(),
                        "timeout_epochs={timeout_epochs} delay_epochs={delay_epochs} loss_index={loss_index} \
                         loss_count={loss_count} phase={phase} index={index}"
                    );
                }
            }
        }
    }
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
