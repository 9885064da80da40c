//! What a prober learns from the rules.

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::limit_probers::{DEFEATED_PROBERS, SWEEP_PROBER};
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
    for prober in &DEFEATED_PROBERS {
        let errors = prober.measure_errors(40);
        assert!(errors.probing > 0.85 * errors.guessing, "{}: {errors:?}", prober.name);
    }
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
