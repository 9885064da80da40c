//! What a prober learns from the rules.

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::limit_probers::{DEFEATED_PROBERS, LimitProber, NTP_PROBERS, SWEEP_PROBER};
use crate::prober::{Prober, Signal};
use crate::traffic::*;

#[test]
fn ordinary_rate_leaks_under_the_plain_rule_only() {
    for signal in
        [Signal::Listing, Signal::ListingBesideHeavySender, Signal::Flood, Signal::SpoofedFlood]
    {
        let prober = Prober {
            signal,
            max_rate: 80_000,
            quiet_epoch_count: 0,
            probe_count: 10,
            trial_count: 60,
        };
        let plain = prober.measure_errors(&DetectionSettings::create_plain());
        assert!(plain.probing < 0.4 * plain.guessing, "{signal:?}: {plain:?}");
        let prober = Prober { quiet_epoch_count: 10, probe_count: 20, ..prober };
        let default = prober.measure_errors(&DetectionSettings::default());
        assert!(default.probing > 0.9 * default.guessing, "{signal:?}: {default:?}");
    }
}

#[test]
fn limits_show_no_ordinary_count() {
    assert_probers_fail(&DEFEATED_PROBERS);
}

#[test]
fn limit_on_rows_shows_no_ordinary_count_to_a_prober_with_ntp_answers() {
    assert_probers_fail(&NTP_PROBERS);
}

fn assert_probers_fail(probers: &[LimitProber]) {
    let errors = probers.iter().map(|prober| (prober.name, prober.measure_errors(40)));
    let leaks = Vec::from_iter(errors.filter(|(_, it)| it.probing <= 0.85 * it.guessing));
    assert!(leaks.is_empty(), "{leaks:?}");
}

/// The prober overfills the table of usual rates with lighter hosts than the member's own senders.
#[test]
#[should_panic(expected = "the vote shows the rate of the ordinary senders")]
fn full_table_shows_no_rate_of_the_ordinary_senders() {
    let create_answers = |first_octet: u32, count: u32, packets| {
        (0..count).map(move |index| {
            let source = ((first_octet << 24) + (index << 16) + 1).to_be_bytes().into();
            let record = create_udp(source, [198, 18, 1, 1].into(), (123, 40_000), packets, 76);
            FlowRecord { sampling_interval: None, ..record }
        })
    };
    let [light, heavy] = [10, 100].map(|packets| {
        let mut member = Member::with_memory_limit(4);
        member.run_epoch(create_answers(32, 6000, packets));
        member.run_epoch(create_answers(64, 8000, 2));
        (0..3).for_each(|_| _ = member.run_epoch(create_answers(64, 1, 2)));
        let flood = create_answers(12, 10, 200_000).chain(create_answers(13, 1, 100));
        list_sources(&member.run_epoch(flood).report).len()
    });
    assert!(light >= 10 && heavy >= 10, "the flood is not listed");
    assert_eq!(light, heavy, "the vote shows the rate of the ordinary senders");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn evictions_of_sweeps_show_no_ordinary_count() {
    let errors = SWEEP_PROBER.measure_errors(40);
    assert!(errors.probing > 0.85 * errors.guessing, "the prober beats guessing: {errors:?}");
}

#[test]
fn scan_of_used_space_needs_the_same_probes_whether_its_targets_are_live() {
    let (scanner, client) = (parse_address("45.0.0.1"), parse_address("46.0.0.1"));
    for is_live in [false, true] {
        let mut member = Member::default();
        let first_index = (0..30).position(|index| {
            let target = get_used_address(scanner, 1, index);
            let create_tcp = |source, destination, flags| FlowRecord {
                tcp_flags: Some(flags),
                ..create_syn(source, destination, 80)
            };
            if is_live {
                member.add_records([
                    create_tcp(target, scanner, SYN | ACK),
                    create_tcp(client, target, SYN),
                    create_tcp(client, target, ACK),
                ]);
            }
            list_sources(&member.run_epoch([create_tcp(scanner, target, SYN)]).report)
                == ["45.0.0.0/24"]
        });
        assert_eq!(first_index, Some(15), "is_live={is_live}");
    }
}
